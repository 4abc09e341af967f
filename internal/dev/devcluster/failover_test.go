package devcluster_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const createItems = "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)"

func TestFailoverPromotesTheStandbyWithEveryCommit(t *testing.T) {
	t.Parallel()
	ctx, options := newContext(t), newDatabaseOptions(t)
	cluster := devclustertest.Up(t, options)
	oldPrimary, lagging, current := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	require.NoError(t, lagging.Kill(ctx))
	execute(t, cluster.GetDatabaseURL(), createItems)
	require.NoError(t, oldPrimary.Kill(ctx))
	_, err := cluster.Failover(ctx)
	require.ErrorContains(t, err, "1 standbys are reachable, and 2 are needed")

	// After a restart, a standby knows its WAL only by replaying it.
	require.NoError(t, current.Restart(ctx))
	require.NoError(t, lagging.Start(ctx))
	primary, err := cluster.Failover(ctx)
	require.NoError(t, err)
	require.Equal(t, current.Name, primary.Name)
	execute(t, cluster.GetDatabaseURL(), "INSERT INTO items VALUES (2)")

	// The old primary's data directory still says that it is the primary.
	require.NoError(t, cluster.Down(ctx))
	cluster, err = devcluster.Up(ctx, cluster.Directory, options)
	require.NoError(t, err)
	require.Equal(t, current.Name, findPrimary(t, cluster).Name)
	for _, node := range cluster.Nodes {
		waitForRowCount(t, node.GetURL(), 2)
	}
}

func TestNodeCatchesUpFromAnOldOrEmptyDisk(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := devclustertest.Up(t, newDatabaseOptions(t))
	old, empty := cluster.Nodes[1], cluster.Nodes[2]
	require.NoError(t, old.SaveDisk(ctx))
	require.NoError(t, old.Start(ctx))
	execute(t, cluster.GetDatabaseURL(), createItems)
	require.NoError(t, cluster.WaitForReplay(ctx))

	require.NoError(t, old.RestoreDisk(ctx))
	require.NoError(t, empty.WipeDisk(ctx))
	require.NoDirExists(t, empty.GetDataDirectory())
	for _, node := range []*devcluster.Process{old, empty} {
		require.NoError(t, node.Start(ctx))
		waitForRowCount(t, node.GetURL(), 1)
	}
}

func TestPauseAndPartitionBlockCommits(t *testing.T) {
	t.Parallel()
	options := newDatabaseOptions(t)
	options.Partitionable = true
	cluster := devclustertest.Up(t, options)
	execute(t, cluster.GetDatabaseURL(), "CREATE TABLE items (id int)")
	requireCommitWaitsFor := func(undoFault func()) {
		connection, committed := pgtest.Connect(t, cluster.Nodes[0].GetURL()), make(chan error, 1)
		go func() {
			_, err := connection.Exec(context.Background(), "INSERT INTO items VALUES (1)")
			committed <- err
		}()
		select {
		case err := <-committed:
			require.Failf(t, "the commit returned without a standby", "error: %v", err)
		case <-time.After(500 * time.Millisecond):
		}
		undoFault()
		require.NoError(t, <-committed)
	}

	require.NoError(t, cluster.Isolate("node1"))
	requireCommitWaitsFor(cluster.Heal)
	require.NoError(t, cluster.Nodes[1].Pause())
	require.NoError(t, cluster.Nodes[2].Pause())
	requireCommitWaitsFor(func() { require.NoError(t, cluster.Nodes[2].Resume()) })
	require.ErrorContains(t, cluster.Isolate("node9"), `no process "node9"`)
}

func TestPatroniReplacesAnIsolatedPrimary(t *testing.T) {
	t.Parallel()
	options := newDatabaseOptions(t)
	options.Patroni, options.Partitionable, options.NodeCount = true, true, 5
	cluster := devclustertest.Up(t, options)
	execute(t, cluster.GetDatabaseURL(), createItems)
	oldPrimary := findPrimary(t, cluster)

	require.NoError(t, cluster.Isolate(oldPrimary.Name))
	require.Eventually(t, func() bool {
		primary, err := cluster.FindPrimary(t.Context())
		return err == nil && primary != oldPrimary
	}, waitTimeout, waitInterval)
	cluster.Heal()
	primary, err := cluster.WaitForReplication(newContext(t))
	require.NoError(t, err)
	execute(t, primary.GetURL(), "INSERT INTO items VALUES (2)")
	waitForRowCount(t, oldPrimary.GetURL(), 2)

	require.NoError(t, oldPrimary.WipeDisk(newContext(t)))
	require.NoError(t, oldPrimary.Start(newContext(t)))
	waitForRowCount(t, oldPrimary.GetURL(), 2)
}

func TestRejoinCopiesAStandbyWhoseWALIsGone(t *testing.T) {
	t.Parallel()
	ctx, options := newContext(t), newDatabaseOptions(t)
	options.Settings["wal_keep_size"], options.Settings["max_slot_wal_keep_size"] = "0", "64MB"
	cluster := devclustertest.Up(t, options)
	standby := cluster.Nodes[1]
	require.NoError(t, standby.Stop(ctx))
	execute(t, cluster.GetDatabaseURL(), createItems)
	for range 8 {
		execute(t, cluster.GetDatabaseURL(), "UPDATE items SET id = id + 1; SELECT pg_switch_wal()")
	}
	execute(t, cluster.GetDatabaseURL(), "CHECKPOINT")

	require.NoError(t, cluster.Rejoin(ctx, standby))
	waitForRowCount(t, standby.GetURL(), 1)
}

// A diverged standby requests its old timeline again and again, and has the state
// "streaming" at the end of each request. The test holds one such request open.
func TestNodeOnAnAbandonedTimelineIsNotReplicating(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := devclustertest.Up(t, newDatabaseOptions(t))
	var startLSN string
	require.NoError(t, pgtest.Connect(t, cluster.Nodes[0].GetURL()).QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&startLSN))
	execute(t, cluster.GetDatabaseURL(), createItems)
	primary, err := cluster.Failover(ctx)
	require.NoError(t, err)
	execute(t, primary.GetURL(), "INSERT INTO items VALUES (2)")

	config, err := pgconn.ParseConfig(primary.GetURL())
	require.NoError(t, err)
	config.RuntimeParams["replication"], config.RuntimeParams["application_name"] = "true", cluster.Nodes[0].Name
	stream, err := pgconn.ConnectConfig(ctx, config)
	require.NoError(t, err)
	defer stream.Close(ctx)
	stream.Frontend().SendQuery(&pgproto3.Query{String: "START_REPLICATION " + startLSN + " TIMELINE 1"})
	require.NoError(t, stream.Frontend().Flush())
	observer := pgtest.Connect(t, primary.GetURL())
	require.Eventually(t, func() (isStreaming bool) {
		return observer.QueryRow(ctx, "SELECT count(*) = 2 FROM pg_stat_replication WHERE state = 'streaming'").Scan(&isStreaming) == nil && isStreaming
	}, waitTimeout, waitInterval)

	shortCtx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err = cluster.WaitForReplication(shortCtx)
	require.Error(t, err)
}
