package changefeed_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const prepareSQL = `BEGIN; INSERT INTO items VALUES (2); PREPARE TRANSACTION 'order'`

// election makes the newest feed the leader.
type election struct{ term atomic.Int64 }

func (e *election) newLeaderConfig() changefeed.Config {
	term := e.term.Add(1)
	return changefeed.Config{BlockSizeBytes: 256 << 10, IsLeader: func(context.Context) (bool, error) { return e.term.Load() == term, nil }}
}

func (e *election) startLeader(t *testing.T, cluster *pgtest.Cluster) *fixture {
	t.Helper()
	f := &fixture{recorder: newRecorder(), cluster: cluster}
	f.feed = runFeed(t, getServiceURL(cluster), f.recorder, e.newLeaderConfig())
	require.Equal(t, waitForCoverage(t, f.feed), pgtest.ReceiveValue(t, f.starts))
	return f
}

func TestNewLeaderDeliversOpenAndPreparedTransactions(t *testing.T) {
	t.Parallel()
	cluster := installCluster(t, 0, itemsSchema)
	var leaders election
	// The former leader stops reading, so its sender blocks.
	former := blockedConsumer{newRecorder(), make(chan struct{})}
	defer close(former.unblocked)
	waitForCoverage(t, runFeed(t, getServiceURL(cluster), former, leaders.newLeaderConfig()))
	small, large := cluster.Connect(t), cluster.Connect(t)
	pgtest.Execute(t, small, `BEGIN; INSERT INTO items VALUES (1)`)
	pgtest.Execute(t, large, `BEGIN; INSERT INTO items SELECT generate_series(10001, 30000); SAVEPOINT s; INSERT INTO items SELECT generate_series(30001, 40000)`)
	cluster.Primary.Exec(t, prepareSQL)
	cluster.Primary.Exec(t, `INSERT INTO items VALUES (3)`)
	cluster.Primary.Exec(t, `INSERT INTO items SELECT generate_series(-20000, -1), repeat('x', 1000)`)

	f := leaders.startLeader(t, cluster)
	assert.Empty(t, f.syncChanges(t))
	pgtest.Execute(t, small, `COMMIT`)
	cluster.Primary.Exec(t, `COMMIT PREPARED 'order'`)
	assert.Equal(t, []string{"insert items new(*id=1 note=<null>)", "insert items new(*id=2 note=<null>)"}, f.syncChanges(t))
	pgtest.Execute(t, large, `ROLLBACK TO s; COMMIT`)
	assert.Len(t, f.syncChanges(t), 20000)
	assert.Empty(t, f.gaps)
	assert.Equal(t, 1, pgtest.QueryValue[int](t, small, `SELECT count(*) FROM pg_replication_slots`))
}

func TestFeedStartsBesideAPreparedTransactionAfterACrash(t *testing.T) {
	t.Parallel()
	f := new(election).startLeader(t, installCluster(t, 0, itemsSchema))
	f.cluster.Primary.Exec(t, prepareSQL)
	f.cluster.Primary.Kill(t)
	f.cluster.Primary.Start(t)
	pgtest.ReceiveValue(t, f.starts)
	waitForCoverage(t, f.feed)
	f.cluster.Primary.Exec(t, `COMMIT PREPARED 'order'`)
	assert.Equal(t, []string{"insert items new(*id=2 note=<null>)"}, f.syncChanges(t))
}

func TestFeedStartsBesideAPreparedTransactionAfterAFailover(t *testing.T) {
	t.Parallel()
	cluster := installCluster(t, 1, itemsSchema, postgres.Settings{"sync_replication_slots": "on", "hot_standby_feedback": "on"})
	standby := cluster.Standbys[0]
	cluster.Primary.Exec(t, `SELECT pg_create_physical_replication_slot('standby', true)`)
	standby.Stop(t)
	require.NoError(t, standby.Instance.Configure(postgres.Settings{"primary_slot_name": "standby"}))
	standby.Start(t)
	f := new(election).startLeader(t, cluster)
	observer := standby.Connect(t)
	require.Eventually(t, func() bool {
		cluster.Primary.Exec(t, `SELECT pg_current_xact_id(), pg_log_standby_snapshot()`)
		return pgtest.QueryValue[bool](t, observer, `SELECT count(*) = 1 FROM pg_replication_slots WHERE synced AND NOT temporary`)
	}, waitTimeout, 10*pollInterval)
	cluster.Primary.Exec(t, prepareSQL)
	cluster.Primary.Kill(t)
	standby.Promote(t)

	assert.Equal(t, uint32(2), pgtest.ReceiveValue(t, f.starts).Timeline)
	waitForCoverage(t, f.feed)
	pgtest.Execute(t, observer, `SET synchronous_commit = local`)
	pgtest.Execute(t, observer, `COMMIT PREPARED 'order'`)
	assert.Equal(t, []string{"insert items new(*id=2 note=<null>)"}, f.syncChanges(t))
}

func TestSlotIsTemporaryUnlessPostgreSQLLimitsIt(t *testing.T) {
	t.Parallel()
	for _, keepSize := range []string{"-1", "1000TB"} {
		cluster := installCluster(t, 0, itemsSchema, postgres.Settings{"max_slot_wal_keep_size": keepSize})
		cluster.Primary.Exec(t, `SELECT pg_create_logical_replication_slot('pgland_feed_earlier', 'pgoutput')`)
		new(election).startLeader(t, cluster)
		assert.Equal(t, []bool{true}, pgtest.QueryValue[[]bool](t, cluster.Connect(t), `SELECT array_agg(temporary) FROM pg_replication_slots`), keepSize)
	}
}

func TestPersistentSlotIsDroppedPastTheWALLimit(t *testing.T) {
	t.Parallel()
	cluster := installCluster(t, 0, itemsSchema)
	config := new(election).newLeaderConfig()
	config.MaxRetainedWALBytes = 1 << 20
	consumer := newRecorder()
	feed := runFeed(t, getServiceURL(cluster), consumer, config)
	waitForCoverage(t, feed)
	admin := cluster.Connect(t)
	name := pgtest.QueryValue[string](t, admin, `SELECT slot_name FROM pg_replication_slots WHERE NOT temporary`)
	cluster.Primary.Exec(t, prepareSQL)
	cluster.Primary.Exec(t, `INSERT INTO items SELECT generate_series(10, 20000)`)
	require.ErrorIs(t, pgtest.ReceiveValue(t, consumer.gaps), changefeed.ErrLagLimit)
	pgtest.WaitUntilTrue(t, admin, `SELECT count(*) = 1 AND min(slot_name) <> '`+name+`' FROM pg_replication_slots`)
	_, err := feed.Sync(t.Context())
	assert.ErrorContains(t, err, "such as the prepared transaction with ID")
}

func TestSlotOfAFormerPrimaryIsDropped(t *testing.T) {
	t.Parallel()
	cluster := installCluster(t, 1, itemsSchema)
	former, successor := cluster.Primary, cluster.Standbys[0]
	former.Exec(t, `SELECT pg_create_logical_replication_slot(name, 'pgoutput') FROM unnest('{pgland_feed_earlier, analytics}'::text[]) name`)
	former.Stop(t)
	successor.Promote(t)
	require.NoError(t, former.Instance.WriteFile("standby.signal", ""))
	former.Start(t)
	feed := new(election).startLeader(t, cluster).feed
	var cleanup sync.WaitGroup
	cleanup.Go(func() { feed.CleanStandbys(t.Context()) })
	t.Cleanup(cleanup.Wait)
	pgtest.WaitUntilTrue(t, former.Connect(t), `SELECT array_agg(slot_name) = '{analytics}' FROM pg_replication_slots`)
}

func TestSlotWithMuchRetainedWALIsReplacedUnlessATransactionIsOpen(t *testing.T) {
	t.Parallel()
	for _, isOpen := range []bool{false, true} {
		cluster := installCluster(t, 0, itemsSchema)
		cluster.Primary.Exec(t, `SELECT pg_create_logical_replication_slot('pgland_feed_earlier', 'pgoutput')`)
		if isOpen {
			cluster.Primary.Exec(t, prepareSQL)
		}
		cluster.Primary.Exec(t, `SELECT pg_logical_emit_message(false, 'test', ''), pg_switch_wal() FROM generate_series(1, 10)`)
		new(election).startLeader(t, cluster)
		isReused := pgtest.QueryValue[[]bool](t, cluster.Connect(t), `SELECT array_agg(slot_name = 'pgland_feed_earlier') FROM pg_replication_slots`)
		assert.Equal(t, []bool{isOpen}, isReused)
	}
}
