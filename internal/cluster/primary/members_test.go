package primary_test

import (
	"context"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// connectToNodes returns a service pool whose URL lists only the first nodeCount nodes.
func connectToNodes(t *testing.T, cluster *pgtest.Cluster, nodeCount int) *primary.Pool {
	t.Helper()
	listed := pgtest.Cluster{Nodes: cluster.Nodes[:nodeCount]}
	return connectPool(t, listed.GetRoleURL(install.ServiceRole, installtest.Password))
}

func waitForConfirmation(t *testing.T, pool *primary.Pool) {
	t.Helper()
	require.Eventually(t, func() bool { return confirmOnce(t.Context(), pool) == nil }, waitTimeout, pollInterval)
}

func TestReplicaOutsideTheClusterMakesNoMajority(t *testing.T) {
	t.Parallel()
	// node4 is the reporting replica. The URL omits it, or has more nodes than the cluster.
	for name, listedNodeCount := range map[string]int{"unlisted": 3, "listed": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, _ := startCluster(t, 3, postgres.Settings{"synchronous_standby_names": "*"})
			cluster.Primary.Exec(t, `UPDATE pgland.settings SET cluster_size = 3`)
			pool := connectToNodes(t, cluster, listedNodeCount)
			waitForConfirmation(t, pool)

			cluster.Standbys[0].Kill(t)
			cluster.Standbys[1].Kill(t)
			pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT count(*) = 1 FROM pg_stat_replication`)
			err := confirmOnce(t.Context(), pool)
			assert.ErrorIs(t, err, primary.ErrNoQuorum)
			assert.ErrorContains(t, err, "node4")
			assert.ErrorContains(t, err, "database_url")
			quorum, err := pool.CheckQuorum(t.Context())
			assert.ErrorIs(t, err, primary.ErrNoQuorum)
			assert.Zero(t, quorum.MajorityLSN)
			assert.Zero(t, quorum.GetAcknowledgeableLSN())

			cluster.Standbys[1].Start(t)
			waitForConfirmation(t, pool)
		})
	}
}

// Five nodes need two standbys. node2 is synchronous, node3 is an asynchronous member, and node4 is outside.
func TestOutsideReplicaDoesNotAcknowledgeForAMember(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, 3, postgres.Settings{"synchronous_standby_names": "node2"})
	cluster.Primary.Exec(t, `UPDATE pgland.settings SET cluster_size = 5`)
	pool := connectToNodes(t, cluster, 3)
	waitForConfirmation(t, pool)

	cluster.Standbys[1].Pause(t)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	assert.Error(t, confirmOnce(ctx, pool))
	cluster.Standbys[1].Resume(t)
	waitForConfirmation(t, pool)
}

// A standby without an application_name streams under its cluster_name.
func TestMemberIsIdentifiedByEachKindOfName(t *testing.T) {
	t.Parallel()
	cluster, pool := startCluster(t, 1, postgres.Settings{"synchronous_standby_names": "*", "cluster_name": "Main Site"})
	standby := cluster.Standbys[0]
	for option, expectedName := range map[string]string{
		"": "Main Site", "?application_name=East%202": "East 2",
		"?application_name=dc%3D2%20rack%3D3": "dc=2 rack=3", "?application_name=z%C3%BCrich": `z\xc3\xbcrich`, "?application_name=" + strings.Repeat("n", 70): strings.Repeat("n", 63),
	} {
		address := "postgres://postgres:" + cluster.Primary.Connect(t).Config().Password + "@" + cluster.Primary.Instance.GetAddress()
		_, err := standby.Connect(t).Exec(t.Context(), "ALTER SYSTEM SET primary_conninfo = '"+address+"/postgres"+option+"'")
		require.NoError(t, err)
		require.NoError(t, standby.Instance.Reload())
		pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT array_agg(application_name) = ARRAY['`+expectedName+`'] FROM pg_stat_replication`)
		waitForConfirmation(t, pool)
	}
}

func TestOutsideReplicaWithAMembersNameDoesNotCount(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, 2, postgres.Settings{"synchronous_standby_names": "*"})
	cluster.Primary.Exec(t, `UPDATE pgland.settings SET cluster_size = 2`)
	outside := cluster.Standbys[1]
	require.NoError(t, outside.Instance.Follow(cluster.Primary.URL, "node2"))
	require.NoError(t, outside.Instance.Reload())
	pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT count(*) = 2 FROM pg_stat_replication WHERE application_name = 'node2' AND replay_lsn IS NOT NULL`)
	pgtest.WaitUntilTrue(t, outside.Connect(t), `SELECT count(*) = 1 FROM pg_stat_wal_receiver WHERE status = 'streaming'`)

	setStandbyNames(t, cluster.Primary, connectToNodes(t, cluster, 2), "ANY 1 (*)")
	pool := connectToNodes(t, cluster, 2)
	waitForConfirmation(t, pool)

	receiverID := pgtest.QueryValue[int](t, cluster.Standbys[0].Connect(t), `SELECT pid FROM pg_stat_wal_receiver`)
	require.NoError(t, syscall.Kill(receiverID, syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(receiverID, syscall.SIGCONT) }()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	assert.Error(t, confirmOnce(ctx, pool))
}

func TestOutsideReplicaWithASynchronousNameDoesNotCount(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, 2, postgres.Settings{"synchronous_standby_names": "ANY 1 (node2)"})
	cluster.Primary.Exec(t, `UPDATE pgland.settings SET cluster_size = 2`)
	member := cluster.Standbys[0]
	outside := cluster.Standbys[1]
	require.NoError(t, outside.Instance.Follow(cluster.Primary.URL, "node2"))
	require.NoError(t, outside.Instance.Reload())
	pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT count(*) = 2 FROM pg_stat_replication WHERE application_name = 'node2' AND replay_lsn IS NOT NULL`)
	pool := connectToNodes(t, cluster, 2)
	waitForConfirmation(t, pool)
	confirmBesideStoppedReceiver := func(node *pgtest.Node, timeout time.Duration) error {
		receiverID := pgtest.QueryValue[int](t, node.Connect(t), `SELECT pid FROM pg_stat_wal_receiver`)
		require.NoError(t, syscall.Kill(receiverID, syscall.SIGSTOP))
		defer func() { _ = syscall.Kill(receiverID, syscall.SIGCONT) }()
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return confirmOnce(ctx, pool)
	}
	assert.Error(t, confirmBesideStoppedReceiver(member, time.Second))
	assert.NoError(t, confirmBesideStoppedReceiver(outside, waitTimeout), "that sender equals a dead connection of the member")

	// After wal_sender_timeout, a stalled member has no sender, and still reports that it streams.
	receiverID := pgtest.QueryValue[int](t, member.Connect(t), `SELECT pid FROM pg_stat_wal_receiver`)
	require.NoError(t, syscall.Kill(receiverID, syscall.SIGSTOP))
	cluster.Primary.Exec(t, `SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_replication`)
	pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT count(*) = 1 AND bool_and(state = 'streaming') FROM pg_stat_replication`)
	for range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		assert.Error(t, confirmOnce(ctx, pool))
		cancel()
	}
	require.NoError(t, syscall.Kill(receiverID, syscall.SIGCONT))
	pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT count(*) = 2 FROM pg_stat_replication WHERE state = 'streaming'`)
	waitForConfirmation(t, pool)

	member.Kill(t)
	pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT count(*) = 1 FROM pg_stat_replication`)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		assert.ErrorIs(c, confirmOnce(t.Context(), pool), primary.ErrNoQuorum)
	}, waitTimeout, pollInterval)
	member.Start(t)
	waitForConfirmation(t, pool)
}

// The Pool never sees both senders at once.
func TestNewServerDoesNotCountAReplicaWithTheNameOfAStoppedStandby(t *testing.T) {
	t.Parallel()
	for name, listedNodeCount := range map[string]int{"listed standby": 2, "omitted standby": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startClusterWithClone(t)
			cluster.Standbys[0].Kill(t)
			pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT count(*) = 1 FROM pg_stat_replication`)
			pool := connectToNodes(t, cluster, listedNodeCount)
			err := confirmOnce(t.Context(), pool)
			assert.ErrorIs(t, err, primary.ErrNoQuorum)
			assert.ErrorContains(t, err, "not counting node2")
			assert.ErrorContains(t, err, "database_url")
			quorum, err := pool.CheckQuorum(t.Context())
			assert.ErrorIs(t, err, primary.ErrNoQuorum)
			assert.Zero(t, quorum.GetAcknowledgeableLSN())

			cluster.Standbys[0].Start(t)
			waitForConfirmation(t, connectToNodes(t, cluster, 2))
		})
	}
}

// After wal_sender_timeout, a stalled member has no sender, and still reports that it streams.
func TestNewServerDoesNotCountAReplicaWithTheNameOfAStalledStandby(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithClone(t)
	receiverID := pgtest.QueryValue[int](t, cluster.Standbys[0].Connect(t), `SELECT pid FROM pg_stat_wal_receiver`)
	require.NoError(t, syscall.Kill(receiverID, syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(receiverID, syscall.SIGCONT) }()
	cluster.Primary.Exec(t, `SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_replication`)
	pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT count(*) = 1 AND bool_and(state = 'streaming') FROM pg_stat_replication`)
	pool := connectToNodes(t, cluster, 2)
	for range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		assert.Error(t, confirmOnce(ctx, pool))
		cancel()
	}
	require.NoError(t, syscall.Kill(receiverID, syscall.SIGCONT))
	waitForConfirmation(t, pool)
}

func TestIdentifiedSenderCountsWhileItsNodeRejectsProbes(t *testing.T) {
	t.Parallel()
	cluster, pool := startCluster(t, 1, postgres.Settings{"synchronous_standby_names": "ANY 1 (node2)"})
	for range 2 { // The second marker follows the first list of senders.
		waitForConfirmation(t, pool)
	}
	cluster.Primary.Exec(t, `ALTER ROLE pgland NOLOGIN`)
	standby := cluster.Standbys[0].Connect(t)
	pgtest.WaitUntilTrue(t, standby, `SELECT NOT rolcanlogin FROM pg_roles WHERE rolname = 'pgland'`)
	pgtest.WaitUntilTrue(t, standby, `SELECT count(pg_terminate_backend(pid)) = 0 FROM pg_stat_activity WHERE application_name = 'pgland_probe'`)
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); {
		require.NoError(t, confirmOnce(t.Context(), pool))
	}
}

func TestTrustedStandbyNameCountsWhileItsListedNodeIsUnreachable(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, 1, postgres.Settings{"synchronous_standby_names": "ANY 1 (node2)"})
	stopped := pgtest.NewCluster(t, 0).Primary
	stopped.Stop(t)
	listed := pgtest.Cluster{Nodes: []*pgtest.Node{cluster.Primary, stopped}}
	pool, err := primary.Connect(t.Context(), listed.GetRoleURL(install.ServiceRole, installtest.Password), slog.New(slog.DiscardHandler), primary.WithTrustedStandbyNames())
	require.NoError(t, err)
	defer pool.Close()
	quorum, err := pool.CheckQuorum(t.Context())
	require.NoError(t, err)
	assert.NotZero(t, quorum.MajorityLSN)
}

// The member receives new WAL while the primary has one sender with its name, but that is its upstream's.
func TestReplicaWithTheNameOfACascadingMemberDoesNotCount(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithClone(t)
	member := cluster.Standbys[0]
	require.NoError(t, member.Instance.Follow(cluster.Standbys[1].URL, "node2"))
	require.NoError(t, member.Instance.Reload())
	pgtest.WaitUntilTrue(t, cluster.Standbys[1].Connect(t), `SELECT count(*) = 1 FROM pg_stat_replication WHERE state = 'streaming'`)
	pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT count(*) = 1 FROM pg_stat_replication`)
	pool := connectToNodes(t, cluster, 2)
	for range 3 {
		waitForConfirmation(t, pool)
	}
	member.Kill(t)
	for range 2 {
		assert.ErrorIs(t, confirmOnce(t.Context(), pool), primary.ErrNoQuorum)
	}
	member.Start(t)
	waitForConfirmation(t, pool)
}

// startClusterWithClone returns a cluster of two nodes. Its second standby is outside, and streams under the name of the first.
func startClusterWithClone(t *testing.T) *pgtest.Cluster {
	t.Helper()
	cluster, _ := startCluster(t, 2, postgres.Settings{"synchronous_standby_names": "ANY 1 (node2)"})
	cluster.Primary.Exec(t, `UPDATE pgland.settings SET cluster_size = 2`)
	require.NoError(t, cluster.Standbys[1].Instance.Follow(cluster.Primary.URL, "node2"))
	require.NoError(t, cluster.Standbys[1].Instance.Reload())
	pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT count(*) = 2 FROM pg_stat_replication WHERE application_name = 'node2' AND replay_lsn IS NOT NULL`)
	return cluster
}
