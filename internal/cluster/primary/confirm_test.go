package primary_test

import (
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func setStandbyNames(t *testing.T, node *pgtest.Node, pool *primary.Pool, names string) {
	t.Helper()
	require.NoError(t, node.Instance.Configure(postgres.Settings{"synchronous_standby_names": names}))
	require.NoError(t, node.Instance.Reload())
	require.Eventually(t, func() bool {
		quorum, err := pool.GetQuorum(t.Context())
		return err == nil && quorum.SynchronousStandbyNames == names
	}, waitTimeout, pollInterval)
}

func TestConfirmReplicatesAnAsynchronousCommit(t *testing.T) {
	t.Parallel()
	cluster, pool := startCluster(t, 2, postgres.Settings{"wal_writer_delay": "10s"})
	cluster.Standbys[1].Kill(t)
	conn, err := pool.Acquire(t.Context())
	require.NoError(t, err)
	_, err = conn.Exec(t.Context(), `SET synchronous_commit = off; INSERT INTO pgland.schema_changes VALUES (123456)`)
	require.NoError(t, err)

	require.NoError(t, pool.Confirm(t.Context(), conn.Conn()))
	cluster.Primary.Kill(t)
	conn.Release()

	cluster.Standbys[0].Promote(t)
	var rowCount int
	require.NoError(t, cluster.Standbys[0].Connect(t).QueryRow(t.Context(),
		`SELECT count(*) FROM pgland.schema_changes WHERE change_count = 123456`).Scan(&rowCount))
	assert.Equal(t, 1, rowCount)
}

// The standby node3 completes a majority, but only node2 would be promoted.
func TestConfirmRejectsACancelledSynchronousCommit(t *testing.T) {
	t.Parallel()
	cluster, pool := startCluster(t, 2, postgres.Settings{"synchronous_standby_names": "node2"})
	cluster.Standbys[0].Pause(t)
	defer cluster.Standbys[0].Resume(t)

	call := startCall(func() error { return confirmOnce(t.Context(), pool) })
	pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t),
		`SELECT count(pg_cancel_backend(pid)) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name = 'pgland_server'`)
	err := waitForResult(t, call)
	assert.ErrorIs(t, err, primary.ErrNoQuorum)
	assert.ErrorContains(t, err, "canceling wait for synchronous replication")
}

// One synchronous standby satisfies PostgreSQL, but five nodes need two.
func TestConfirmWaitsForAMajority(t *testing.T) {
	t.Parallel()
	cluster, pool := startCluster(t, 2, postgres.Settings{"synchronous_standby_names": "node2"})
	cluster.Primary.Exec(t, `UPDATE pgland.settings SET cluster_size = 5`)
	cluster.Standbys[1].Pause(t)

	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	assert.Error(t, confirmOnce(ctx, pool))
	quorum, err := pool.CheckQuorum(t.Context())
	require.NoError(t, err)
	assert.Positive(t, quorum.LagBytes)

	call := startCall(func() error { return confirmOnce(t.Context(), pool) })
	cluster.Standbys[1].Resume(t)
	assert.NoError(t, waitForResult(t, call))

	cluster.Standbys[1].Kill(t)
	err = confirmOnce(t.Context(), pool)
	assert.ErrorIs(t, err, primary.ErrNoQuorum)
	assert.ErrorContains(t, err, "a cluster of 5 nodes needs 2 connected standbys")
}

func TestOnlyDistinctPromotableStandbysCount(t *testing.T) {
	t.Parallel()
	cluster, pool := startCluster(t, 3, postgres.Settings{"synchronous_standby_names": "node2"})
	for index, name := range []string{"NODE2", "pgland_branch_a"} {
		standby := cluster.Standbys[index+1]
		require.NoError(t, standby.Instance.Follow(cluster.Primary.URL, name))
		require.NoError(t, standby.Instance.Reload())
	}

	archiver := exec.CommandContext(t.Context(), cluster.Primary.Instance.Binaries.GetPath("pg_receivewal"),
		"--synchronous", "--no-loop", "--directory", t.TempDir(), "--dbname", cluster.Primary.URL)
	require.NoError(t, archiver.Start())
	t.Cleanup(func() { _ = archiver.Wait() })

	config, err := pgconn.ParseConfig(cluster.Primary.URL)
	require.NoError(t, err)
	config.RuntimeParams["replication"], config.RuntimeParams["application_name"] = "database", "subscriber"
	subscriber, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer subscriber.Close(t.Context())
	_, err = pglogrepl.CreateReplicationSlot(t.Context(), subscriber, "subscriber", "pgoutput", pglogrepl.CreateReplicationSlotOptions{Temporary: true})
	require.NoError(t, err)
	require.NoError(t, pglogrepl.StartReplication(t.Context(), subscriber, "subscriber", 0,
		pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '1'", "publication_names 'pgland_keyed'"}}))
	require.NoError(t, pglogrepl.SendStandbyStatusUpdate(t.Context(), subscriber, pglogrepl.StandbyStatusUpdate{WALWritePosition: 1}))

	pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `
		SELECT array_agg(application_name) @> '{node2, NODE2, pgland_branch_a, pg_receivewal, subscriber}'
		FROM pg_stat_replication WHERE flush_lsn IS NOT NULL`)
	quorum, err := pool.CheckQuorum(t.Context())
	assert.ErrorIs(t, err, primary.ErrNoQuorum)
	assert.Equal(t, 4, quorum.ClusterSize)
	require.Len(t, quorum.Standbys, 1)
	assert.Equal(t, "node2", quorum.Standbys[0].Name)
	assert.ErrorIs(t, confirmOnce(t.Context(), pool), primary.ErrNoQuorum)
}

func TestQuorumSettings(t *testing.T) {
	t.Parallel()
	cluster, pool := startCluster(t, 2)
	admin := cluster.Connect(t)
	for _, test := range []struct {
		names           string
		expectedSize    int
		expectedMessage string
		isUnsafe        bool
	}{
		{"ANY 1 (node2, node3)", 3, "", false},
		{"ANY 1 (Node1, node2, node3)", 3, "", false},
		{"ANY 2 (node1, node2, node3, a, b)", 5, "", false},
		{"node1, node2", 3, "", false},
		{`FIRST 1 ("Node3", a, b, c)`, 5, "", false},
		{"*", 3, "", false},
		{"ANY 3 (*)", 3, "needs 3 connected standbys and has 2", false},
		{"node2, pgland_feed", 3, `the entry "pgland_feed"`, true},
		{"", 3, "it is empty in a cluster of 3 nodes", true},
		{"absent", 3, `"absent" needs 1 connected standbys and has 0`, false},
		{"ANY 1 (node2, node3, a, b, c, d)", 7, "a cluster of 7 nodes needs 3", false},
	} {
		setStandbyNames(t, cluster.Primary, pool, test.names)
		quorum, err := pool.CheckQuorum(t.Context())
		assert.Equal(t, test.expectedSize, quorum.ClusterSize, test.names)
		if test.expectedMessage == "" {
			// Each WAL sender reloads by itself. An acknowledgement that meets another's old priority releases no commit.
			priorities := cmp.Or(map[string]string{"node1, node2": "{2,0}", `FIRST 1 ("Node3", a, b, c)`: "{0,1}"}[test.names], "{1,1}")
			pgtest.WaitUntilTrue(t, admin, `SELECT array_agg(sync_priority ORDER BY application_name) = '`+priorities+`' FROM pg_stat_replication`)
			assert.NoError(t, err, test.names)
			assert.NoError(t, confirmOnce(t.Context(), pool), test.names)
			continue
		}
		assert.ErrorIs(t, err, primary.ErrNoQuorum)
		assert.ErrorContains(t, err, test.expectedMessage)
		if test.isUnsafe {
			assert.ErrorIs(t, confirmOnce(t.Context(), pool), primary.ErrUnsafeSettings, test.names)
		}
	}
}

func TestListThatAllNodesShareSurvivesAFailover(t *testing.T) {
	t.Parallel()
	cluster, pool := startCluster(t, 2, postgres.Settings{"synchronous_standby_names": "ANY 1 (node1, node2, node3)"})
	cluster.Primary.Kill(t)
	cluster.Standbys[0].Promote(t)
	cluster.Standbys[1].Follow(t, cluster.Standbys[0])
	require.Eventually(t, func() bool { return confirmOnce(t.Context(), pool) == nil }, time.Minute, 10*time.Millisecond)
}

func TestStandbyWithThePrimarysClusterNameCounts(t *testing.T) {
	t.Parallel()
	_, pool := startCluster(t, 1, postgres.Settings{"cluster_name": "node2", "synchronous_standby_names": "ANY 1 (node2, a, b, c)"})
	quorum, err := pool.GetQuorum(t.Context())
	require.NoError(t, err)
	assert.Equal(t, 5, quorum.ClusterSize)
}

func TestConfirmRejectsUnsuitableConnections(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	pool := connectPool(t, database.URL)
	assert.ErrorContains(t, pool.Confirm(t.Context(), database.Connect(t)), "does not come from a primary.Pool")

	transaction, err := pool.Begin(t.Context())
	require.NoError(t, err)
	defer transaction.Rollback(t.Context())
	assert.ErrorContains(t, pool.Confirm(t.Context(), transaction.Conn()), "inside a transaction")
}

func BenchmarkConfirm(b *testing.B) {
	for _, fsync := range []string{"on", "off"} {
		_, pool := startCluster(b, 2, postgres.Settings{"fsync": fsync})
		for _, operation := range []struct {
			name string
			run  func() error
		}{
			{"Confirm", func() error { return confirmOnce(b.Context(), pool) }},
			{"SynchronousCommit", func() error {
				_, err := pool.Exec(b.Context(), `SELECT pg_logical_emit_message(true, 'benchmark', '')`)
				return err
			}},
			{"CheckQuorum", func() error { _, err := pool.CheckQuorum(b.Context()); return err }},
		} {
			b.Run(fmt.Sprintf("fsync=%s/%s", fsync, operation.name), func(b *testing.B) {
				var durations []time.Duration
				for b.Loop() {
					startedAt := time.Now()
					require.NoError(b, operation.run())
					durations = append(durations, time.Since(startedAt))
				}
				slices.Sort(durations)
				b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-µs")
				b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-µs")
			})
		}
	}
}
