package pgtest

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/process"
)

const (
	clusterDatabase = "postgres"
	pollInterval    = 20 * time.Millisecond
)

// Cluster is a primary and its standbys, private to one test. A commit waits
// for a majority of the nodes.
type Cluster struct {
	// Primary and Standbys are the nodes in their initial roles.
	Primary  *Node
	Standbys []*Node
	// Nodes is Primary followed by Standbys.
	Nodes []*Node
	// URL connects as the superuser to the first node that accepts writes.
	URL string
}

// Node is one server of a [Cluster]. Its methods fail the test on an error.
type Node struct {
	*Database
	// NodeName is "node1", "node2" and so on: its name in synchronous_standby_names.
	NodeName string
}

// NewCluster starts a primary and standbyCount standbys, and waits until all
// are streaming. The overrides replace default settings on every node.
func NewCluster(t testing.TB, standbyCount int, overrides ...postgres.Settings) *Cluster {
	t.Helper()
	var cluster Cluster
	var nodeNames []string
	for index := range standbyCount + 1 {
		nodeNames = append(nodeNames, fmt.Sprintf("node%d", index+1))
	}
	for index, name := range nodeNames {
		node := newNode(t, name)
		settings := postgres.Settings{"cluster_name": name, "synchronous_standby_names": postgres.FormatQuorum(nodeNames, name)}
		for _, override := range overrides {
			maps.Copy(settings, override)
		}
		if index == 0 {
			run(t, func(ctx context.Context) error { return startPrimary(ctx, node.Instance, settings) })
		} else {
			primary := cluster.Nodes[0]
			node.Instance.Password = primary.Instance.Password
			run(t, func(ctx context.Context) error { return node.Instance.BaseBackup(ctx, primary.URL) })
			require.NoError(t, node.Instance.Configure(settings))
			require.NoError(t, node.Instance.Follow(primary.URL, name))
			node.Start(t)
			primary.WaitForStandby(t, node)
		}
		node.URL = node.Instance.GetURL(clusterDatabase)
		cluster.Nodes = append(cluster.Nodes, node)
	}
	cluster.Primary, cluster.Standbys = cluster.Nodes[0], cluster.Nodes[1:]
	cluster.URL = cluster.GetRoleURL(postgres.Superuser, cluster.Primary.Instance.Password)
	return &cluster
}

// GetRoleURL is URL for another role.
func (c *Cluster) GetRoleURL(role, password string) string {
	addresses := make([]string, len(c.Nodes))
	for index, node := range c.Nodes {
		addresses[index] = node.Instance.GetAddress()
	}
	return postgres.FormatURL(role, password, clusterDatabase, addresses...)
}

// Connect opens a superuser connection to the current primary.
func (c *Cluster) Connect(t testing.TB) *pgx.Conn {
	t.Helper()
	return Connect(t, c.URL)
}

func newNode(t testing.TB, name string) *Node {
	t.Helper()
	instance, err := newInstance()
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("log of %s:\n%s", name, process.ReadLogTail(instance.LogPath))
		}
		run(t, instance.StopImmediately)
		postgres.ReleasePort(instance.Port)
		require.NoError(t, os.RemoveAll(filepath.Dir(instance.DataDirectory)))
	})
	return &Node{Database: &Database{Name: clusterDatabase, Instance: instance}, NodeName: name}
}

// Start starts a stopped node.
func (n *Node) Start(t testing.TB) { t.Helper(); run(t, n.Instance.Start) }

// Stop shuts the node down cleanly.
func (n *Node) Stop(t testing.TB) { t.Helper(); run(t, n.Instance.Stop) }

// Kill ends the node without a checkpoint or any further replication.
func (n *Node) Kill(t testing.TB) { t.Helper(); run(t, n.Instance.StopImmediately) }

// Pause suspends all processes of the node.
func (n *Node) Pause(t testing.TB) { t.Helper(); require.NoError(t, n.Instance.Pause()) }

// Resume undoes Pause.
func (n *Node) Resume(t testing.TB) { t.Helper(); require.NoError(t, n.Instance.Resume()) }

// Promote makes a standby a primary. Its synchronous commits wait until enough
// other nodes [Node.Follow] it.
func (n *Node) Promote(t testing.TB) { t.Helper(); run(t, n.Instance.Promote) }

// Follow makes a running standby replicate from primary, and waits until it does.
func (n *Node) Follow(t testing.TB, primary *Node) {
	t.Helper()
	require.NoError(t, n.Instance.Follow(primary.URL, n.NodeName))
	require.NoError(t, n.Instance.Reload())
	primary.WaitForStandby(t, n)
}

// WaitForStandby waits until standby streams from n and has replayed all WAL
// that n had flushed at the time of the call.
func (n *Node) WaitForStandby(t testing.TB, standby *Node) {
	t.Helper()
	run(t, func(ctx context.Context) error {
		connection, err := pgx.Connect(ctx, n.URL)
		if err != nil {
			return err
		}
		defer connection.Close(ctx)
		var flushLSN string
		if err := connection.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&flushLSN); err != nil {
			return err
		}
		for {
			var isCurrent bool
			if err := connection.QueryRow(ctx, `
				SELECT EXISTS (SELECT FROM pg_stat_replication
				               WHERE application_name = $1 AND state = 'streaming' AND replay_lsn >= $2::pg_lsn)`,
				standby.NodeName, flushLSN).Scan(&isCurrent); err != nil {
				return fmt.Errorf("wait for %s to replay %s: %w", standby.NodeName, flushLSN, err)
			}
			if isCurrent {
				return nil
			}
			time.Sleep(pollInterval)
		}
	})
}

func run(t testing.TB, operation func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	require.NoError(t, operation(ctx))
}
