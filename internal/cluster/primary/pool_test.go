package primary_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestSessionsIgnoreDatabaseDefaults(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	for _, setting := range []string{
		"synchronous_commit = off", "default_transaction_isolation = serializable", "search_path = other", "default_transaction_read_only = on",
	} {
		database.Exec(t, "ALTER DATABASE "+database.Name+" SET "+setting)
	}
	pool := connectPool(t, database.URL)
	const query = `SELECT concat_ws('|', current_setting('synchronous_commit'), current_setting('transaction_isolation'),
		current_setting('search_path'), current_setting('transaction_read_only'), current_setting('application_name'))`

	var settings string
	require.NoError(t, pool.QueryRow(t.Context(), query).Scan(&settings))
	assert.Equal(t, "on|read committed|pg_catalog, pg_temp|off|pgland_server", settings)

	session, err := pool.OpenSession(t.Context(), "pgland_test")
	require.NoError(t, err)
	require.NoError(t, session.QueryRow(t.Context(), query).Scan(&settings))
	assert.Equal(t, "on|read committed|pg_catalog, pg_temp|off|pgland_test", settings)

	config, err := pool.GetConnConfig()
	require.NoError(t, err)
	dedicated, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, dedicated.QueryRow(t.Context(), query).Scan(&settings))
	assert.Equal(t, "off|serializable|pg_catalog, pg_temp|on|pgland_server", settings)

	pool.Close()
	assert.ErrorIs(t, pool.QueryRow(t.Context(), query).Scan(&settings), primary.ErrClosed)
}

func TestConnectNamesTheCause(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 1)
	logger := slog.New(slog.DiscardHandler)

	_, err := primary.Connect(t.Context(), cluster.GetRoleURL(postgres.Superuser, "incorrect"), logger)
	assert.ErrorContains(t, err, "password authentication failed")
	assert.NotErrorIs(t, err, primary.ErrNoPrimary)

	_, err = primary.Connect(t.Context(), "postgres://user:hidden@127.0.0.1:port/x", logger)
	assert.ErrorContains(t, err, "parse the database URL")
	assert.NotContains(t, err.Error(), "hidden")

	cluster.Primary.Kill(t)
	_, err = primary.Connect(t.Context(), cluster.URL, logger)
	assert.ErrorIs(t, err, primary.ErrNoPrimary)
	assert.ErrorContains(t, err, "connection refused")
	assert.ErrorContains(t, err, cluster.Standbys[0].Instance.GetAddress()+" is a standby")
}

func TestFormerPrimaryThatKeepsRunningIsLeft(t *testing.T) {
	t.Parallel()
	cluster, pool := startCluster(t, 2)
	watchCtx, cancel, err := pool.WatchPrimary(t.Context())
	require.NoError(t, err)
	defer cancel()
	staleConfig, err := pool.GetConnConfig()
	require.NoError(t, err)

	// A standby that is ahead of the successor could not follow it.
	successor, follower := cluster.Standbys[1], cluster.Standbys[0]
	follower.Stop(t)
	cluster.Primary.WaitForStandby(t, successor)
	successor.Promote(t)
	promotedAt := time.Now()
	waitForPrimary(t, pool, successor)
	t.Logf("switched %s after the promotion", time.Since(promotedAt))
	<-watchCtx.Done()
	assert.ErrorIs(t, context.Cause(watchCtx), primary.ErrPrimaryLost)
	_, err = pgx.ConnectConfig(t.Context(), staleConfig)
	assert.ErrorIs(t, err, primary.ErrPrimaryLost)

	require.NoError(t, follower.Instance.Follow(successor.URL, follower.NodeName))
	follower.Start(t)
	successor.WaitForStandby(t, follower)
	require.NoError(t, confirmOnce(t.Context(), pool))
	node, err := connectPool(t, cluster.URL).GetNode()
	require.NoError(t, err)
	assert.Equal(t, primary.Node{Address: successor.Instance.GetAddress(), Timeline: 2}, node, "a new pool skips the first host")

	pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT count(*) = 0 FROM pg_stat_replication`)
	successor.Kill(t)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, err := pool.GetNode()
		assert.ErrorContains(c, err, "is on timeline 1, and lacks the commits that were confirmed on timeline 2")
	}, waitTimeout, pollInterval)
}

func TestPausedPrimaryBlocksNoCaller(t *testing.T) {
	t.Parallel()
	cluster, pool := startCluster(t, 1)
	conn, err := pool.Acquire(t.Context())
	require.NoError(t, err)
	defer conn.Release()
	session, err := pool.OpenSession(t.Context(), "pgland_test")
	require.NoError(t, err)

	cluster.Primary.Pause(t)
	defer cluster.Primary.Resume(t)
	calls := []<-chan error{
		startCall(func() error { return conn.Ping(t.Context()) }),
		startCall(func() error { return session.Ping(t.Context()) }),
		startCall(func() error { _, err := pool.Begin(t.Context()); return err }),
	}
	for _, call := range calls {
		assert.Error(t, waitForResult(t, call))
	}
	rows, _ := pool.Query(t.Context(), `SELECT 1`)
	_, err = pgx.CollectRows(rows, pgx.RowTo[int])
	assert.ErrorIs(t, err, primary.ErrNoPrimary)

	cluster.Standbys[0].Promote(t)
	waitForPrimary(t, pool, cluster.Standbys[0])
	_, err = pool.Exec(t.Context(), `SELECT 1`)
	assert.NoError(t, err)
}

func TestRestartEndsTheEpochAndATerminatedProbeDoesNot(t *testing.T) {
	t.Parallel()
	cluster, pool := startCluster(t, 0)
	watchCtx, cancel, err := pool.WatchPrimary(t.Context())
	require.NoError(t, err)
	defer cancel()

	cluster.Primary.Exec(t, `SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE application_name = 'pgland_probe'`)
	pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT count(*) = 1 FROM pg_stat_activity WHERE application_name = 'pgland_probe' AND query <> ''`)
	require.NoError(t, watchCtx.Err())

	cluster.Primary.Stop(t)
	cluster.Primary.Start(t)
	<-watchCtx.Done()
	waitForPrimary(t, pool, cluster.Primary)
	assert.NoError(t, confirmOnce(t.Context(), pool))
}

func TestFormerPrimaryIsNotUsedAfterAConfirmedCommitElsewhere(t *testing.T) {
	t.Parallel()
	cluster, pool := startCluster(t, 3)
	cluster.Primary.Exec(t, `UPDATE pgland.settings SET cluster_size = 3`)
	// One standby stays with the former primary, which could therefore confirm commits again.
	successor, follower := cluster.Standbys[0], cluster.Standbys[1]
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Instance.Configure(postgres.Settings{"synchronous_standby_names": "ANY 1 (node3, node4)"}))
		require.NoError(t, node.Instance.Reload())
	}
	follower.Stop(t)
	cluster.Primary.WaitForStandby(t, successor)
	successor.Promote(t)
	require.NoError(t, follower.Instance.Follow(successor.URL, follower.NodeName))
	follower.Start(t)
	successor.WaitForStandby(t, follower)
	waitForPrimary(t, pool, successor)
	require.NoError(t, confirmOnce(t.Context(), pool))

	successor.Kill(t)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, err := pool.GetNode()
		assert.ErrorContains(c, err, "lacks the commits that were confirmed on timeline 2")
	}, waitTimeout, pollInterval)
}
