package shadow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
)

// silentNodeDelay is how long a node is left out after a timeout.
const silentNodeDelay = 5 * time.Second

// node is a database node in pgland's connection string.
type node struct {
	nodeSession
	// state is nil if the node did not answer the last survey.
	state       *nodeState
	silentUntil time.Time
}

// nodeState is the result of pgland_shadow.describe_node.
type nodeState struct {
	// Identity is equal for two addresses of one server.
	Identity  string `json:"identity"`
	IsStandby bool   `json:"is_standby"`
	// Upstream is the connection string with which the node streams, or "".
	Upstream string `json:"upstream"`
	// Followers are the standbys that stream from the node, other than branch hosts.
	Followers    []follower `json:"followers"`
	HasCustomers bool       `json:"has_customers"`
	// ForeignSlot describes a logical replication slot that would miss a swap.
	ForeignSlot      string `json:"foreign_slot"`
	HasWatcher       bool   `json:"has_watcher"`
	TracksActivities bool   `json:"tracks_activities"`
}

type follower struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

type nodeList []*node

func (s *Stager) listNodes() nodeList {
	var nodes nodeList
	for _, config := range s.Pool.ListNodeConfigs(ApplicationName) {
		nodes = append(nodes, &node{nodeSession: nodeSession{config: config}})
	}
	return nodes
}

func (n *node) getAddress() string { return fmt.Sprintf("%s:%d", n.config.Host, n.config.Port) }

func (n *node) hasStandbyReaders() bool {
	return n.state != nil && n.state.IsStandby && n.state.HasCustomers
}

// visitAll calls visit for all nodes at once, and returns the first result that is not empty.
func (l nodeList) visitAll(visit func(*node) string) string {
	results := make([]string, len(l))
	var group sync.WaitGroup
	for index, visited := range l {
		group.Go(func() { results[index] = visit(visited) })
	}
	group.Wait()
	return cmp.Or(results...)
}

func (l nodeList) close() {
	for _, closed := range l {
		closed.close()
	}
}

// surveyNodes updates each node's state for the job jobID.
func (l nodeList) surveyNodes(ctx context.Context, jobID int64) {
	l.visitAll(func(n *node) string {
		n.state = nil
		if time.Now().Before(n.silentUntil) {
			return ""
		}
		states, err := queryNode(ctx, &n.nodeSession, pgx.RowTo[*nodeState], `SELECT pgland_shadow.describe_node($1)`, jobID)
		if errors.Is(err, context.DeadlineExceeded) {
			n.silentUntil = time.Now().Add(silentNodeDelay)
		}
		n.state = cmp.Or(states...)
		return ""
	})
}

// findBlocker surveys the nodes. It describes the primary or a streaming standby that has not answered, and
// returns a *model.Refusal if a logical replication slot on any node would miss the swap.
func (l nodeList) findBlocker(ctx context.Context, jobID int64) (string, error) {
	l.surveyNodes(ctx, jobID)
	if !slices.ContainsFunc(l, func(n *node) bool { return n.state != nil && !n.state.IsStandby }) {
		return "the primary does not say which standbys stream from it", nil
	}
	var identities []string
	var upstreams []string
	var followers []follower
	for _, n := range l {
		if n.state == nil || slices.Contains(identities, n.state.Identity) {
			continue
		}
		if n.state.ForeignSlot != "" {
			return "", newDeclination("on %s, %s", n.getAddress(), n.state.ForeignSlot)
		}
		identities = append(identities, n.state.Identity)
		followers = append(followers, n.state.Followers...)
		if n.state.Upstream != "" {
			upstreams = append(upstreams, n.state.Upstream+" ")
		}
	}
	if len(followers) <= len(upstreams) {
		return "", nil
	}
	for _, upstream := range upstreams {
		index := slices.IndexFunc(followers, func(candidate follower) bool {
			return strings.Contains(upstream, "application_name="+candidate.Name+" ")
		})
		if index >= 0 {
			followers = slices.Delete(followers, index, index+1)
		}
	}
	return fmt.Sprintf("the standby %q at %s streams from the cluster, but does not answer or is not in pgland's connection string",
		followers[0].Name, followers[0].Address), nil
}

// startWatchers starts pgland_shadow.watch_copies on each surveyed node where that is not
// running, and then describes such a node.
func (l nodeList) startWatchers(ctx context.Context, jobID int64) string {
	return l.visitAll(func(n *node) string {
		if n.state == nil || n.state.HasWatcher {
			return ""
		}
		err := n.startWatcher(ctx, jobID)
		return fmt.Sprintf("COPY is not being watched on %s: %v", n.getAddress(), cmp.Or(err, errors.New("the watcher is starting")))
	})
}

// startWatcher disconnects without reading a result. The procedure sends nothing, so it
// runs to its end whatever happens to this server.
func (n *node) startWatcher(ctx context.Context, jobID int64) error {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	config := n.config.Copy()
	for _, name := range []string{"statement_timeout", "transaction_timeout", "lock_timeout", "client_connection_check_interval"} {
		config.RuntimeParams[name] = "0"
	}
	config.RuntimeParams["client_min_messages"] = "error"
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	frontend := connection.PgConn().Frontend()
	frontend.SendQuery(&pgproto3.Query{String: fmt.Sprintf(`CALL pgland_shadow.watch_copies(%d)`, jobID)})
	return errors.Join(frontend.Flush(), connection.Close(ctx))
}
