package shadow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/panics"
)

// silentNodeDelay is how long a node is left out after a timeout.
const silentNodeDelay = 5 * time.Second

// node is a database node in pgland's connection string.
type node struct {
	nodeSession
	// state is nil if the node did not answer the last survey.
	state       *nodeState
	silentUntil time.Time
	// gate is nil unless the node is a standby on which one was started.
	gate    *replayGate
	readers readerHistory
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
	ForeignSlot string `json:"foreign_slot"`
	// HasExportedSnapshot is true if a session could import a snapshot after it has passed the guard.
	HasExportedSnapshot bool `json:"has_exported_snapshot"`
	// StartingDump describes a pg_dump that a swap would fail.
	StartingDump string `json:"starting_dump"`
	// InactiveSlot is the physical slot of a standby that is not streaming, and has a logical slot.
	InactiveSlot string `json:"inactive_slot"`
	ClusterSize  int    `json:"cluster_size"`
	// ReplayDelaySeconds is recovery_min_apply_delay.
	ReplayDelaySeconds float64 `json:"replay_delay_seconds"`
}

type follower struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// IsAsynchronous is true if no commit can wait for the standby.
	IsAsynchronous bool `json:"is_asynchronous"`
}

// matchesUpstream takes the connection string with which a standby streams.
func (f follower) matchesUpstream(upstream string) bool {
	return strings.Contains(upstream+" ", "application_name="+f.Name+" ")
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

func (n *node) hasAsynchronousFollower(standby *node) bool {
	return n.state != nil && slices.ContainsFunc(n.state.Followers, func(candidate follower) bool {
		return candidate.IsAsynchronous && candidate.matchesUpstream(standby.state.Upstream)
	})
}

// visitAll calls visit for all nodes at once, and returns the first result that is not empty.
func (l nodeList) visitAll(visit func(*node) string) string {
	results := make([]string, len(l))
	var group panics.WaitGroup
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

// surveyNodes updates each node's state.
func (l nodeList) surveyNodes(ctx context.Context) {
	l.visitAll(func(n *node) string {
		n.state = nil
		if time.Now().Before(n.silentUntil) {
			return ""
		}
		states, err := queryNode(ctx, &n.nodeSession, pgx.RowTo[*nodeState], `SELECT pgland_shadow.describe_node()`)
		if errors.Is(err, context.DeadlineExceeded) {
			n.silentUntil = time.Now().Add(silentNodeDelay)
		}
		n.state = cmp.Or(states...)
		return ""
	})
}

// findBlocker surveys the nodes. It describes one that has not answered or has an exported snapshot or a dump, and
// returns a *model.Refusal if a logical replication slot on any node would miss the swap.
func (l nodeList) findBlocker(ctx context.Context, control *pgx.Conn) (string, error) {
	l.surveyNodes(ctx)
	primaryIndex := slices.IndexFunc(l, func(n *node) bool { return n.state != nil && !n.state.IsStandby })
	if primaryIndex < 0 {
		return "the primary does not say which standbys stream from it", nil
	}
	var identities []string
	var upstreams []string
	var followers []follower
	var inactiveSlot string
	for _, n := range l {
		if n.state == nil || slices.Contains(identities, n.state.Identity) {
			continue
		}
		if n.state.ForeignSlot != "" {
			return "", newDeclination("on %s, %s", n.getAddress(), n.state.ForeignSlot)
		}
		if n.state.HasExportedSnapshot {
			return fmt.Sprintf("a transaction on %s has exported its snapshot", n.getAddress()), nil
		}
		if n.state.StartingDump != "" {
			return fmt.Sprintf("on %s, %s", n.getAddress(), n.state.StartingDump), nil
		}
		inactiveSlot = cmp.Or(inactiveSlot, n.state.InactiveSlot)
		identities = append(identities, n.state.Identity)
		followers = append(followers, n.state.Followers...)
		if n.state.Upstream != "" {
			upstreams = append(upstreams, n.state.Upstream)
		}
	}
	missingStandby, err := findMissingStandby(ctx, control, followers, len(identities))
	if err != nil {
		return "", err
	}
	silentIndex := slices.IndexFunc(l, func(n *node) bool { return n.state == nil })
	clusterSize := l[primaryIndex].state.ClusterSize
	switch {
	case len(followers) > len(upstreams):
		return describeSilentFollower(followers, upstreams), nil
	case len(identities) < clusterSize:
		return fmt.Sprintf("only %d of the cluster's %d nodes answer, and a logical replication slot on another would miss the change", len(identities), clusterSize), nil
	case inactiveSlot != "":
		return fmt.Sprintf("the standby of replication slot %s is not streaming, and has a logical replication slot that could miss the change", inactiveSlot), nil
	case silentIndex >= 0:
		return fmt.Sprintf("the node %s is in pgland's connection string but does not answer, and a logical replication slot on it would miss the change",
			l[silentIndex].getAddress()), nil
	}
	return missingStandby, nil
}

// describeSilentFollower takes the connection strings of fewer standbys than there are followers.
func describeSilentFollower(followers []follower, upstreams []string) string {
	for _, upstream := range upstreams {
		index := slices.IndexFunc(followers, func(candidate follower) bool { return candidate.matchesUpstream(upstream) })
		if index >= 0 {
			followers = slices.Delete(followers, index, index+1)
		}
	}
	return fmt.Sprintf("the standby %q at %s streams from the cluster, but does not answer or is not in pgland's connection string",
		followers[0].Name, followers[0].Address)
}
