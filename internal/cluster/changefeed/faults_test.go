package changefeed_test

import (
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const childURLVariable = "PGLAND_TEST_FEED_URL"

func TestLostConnectionIsAGap(t *testing.T) {
	t.Parallel()
	f := startFixture(t, installCluster(t, 0, itemsSchema))
	// The insert commits after the first slot is gone, and the second waits for it.
	f.cluster.Primary.Exec(t, `
		INSERT INTO items VALUES (1);
		SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots`)
	assert.Error(t, pgtest.ReceiveValue(t, f.gaps))
	pgtest.ReceiveValue(t, f.starts)
	waitForCoverage(t, f.feed)

	f.cluster.Primary.Exec(t, `INSERT INTO items VALUES (2)`)
	assert.Equal(t, []string{"insert items new(*id=2 note=<null>)"}, f.syncChanges(t))
	assert.Equal(t, 1, pgtest.QueryValue[int](t, f.cluster.Primary.Connect(t), `SELECT count(*) FROM pg_replication_slots`))
}

func TestFailoverIsAGapAndChangesTheTimeline(t *testing.T) {
	t.Parallel()
	cluster := installCluster(t, 2, itemsSchema)
	f := startFixture(t, cluster)
	cluster.Primary.Pause(t)
	syncResult := make(chan error, 1)
	go func() {
		_, err := f.feed.Sync(t.Context())
		syncResult <- err
	}()
	successor := cluster.Standbys[0]
	successor.Promote(t)

	assert.ErrorIs(t, pgtest.ReceiveValue(t, syncResult), changefeed.ErrNotStreaming)
	assert.Error(t, pgtest.ReceiveValue(t, f.gaps))
	assert.Equal(t, uint32(2), pgtest.ReceiveValue(t, f.starts).Timeline)
	waitForCoverage(t, f.feed)
	successor.Exec(t, `SET synchronous_commit = local; INSERT INTO items VALUES (1)`)
	assert.Equal(t, []string{"insert items new(*id=1 note=<null>)"}, f.syncChanges(t))

	cluster.Primary.Resume(t)
	pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT count(*) = 0 FROM pg_replication_slots`)
}

func TestFeedDoesNotDelayACleanShutdown(t *testing.T) {
	t.Parallel()
	f := startFixture(t, installCluster(t, 1, itemsSchema))
	f.cluster.Primary.Exec(t, `INSERT INTO items VALUES (1)`)
	f.cluster.Primary.Stop(t)
	assert.Error(t, pgtest.ReceiveValue(t, f.gaps))
	f.cluster.Primary.Start(t)
	assert.Equal(t, uint32(1), pgtest.ReceiveValue(t, f.starts).Timeline)
}

func TestSlotCreationWaitsForOpenTransactionsAndBlocksNobody(t *testing.T) {
	t.Parallel()
	cluster := installCluster(t, 0, itemsSchema+`; CREATE TABLE others (id int)`)
	transaction, err := cluster.Connect(t).Begin(t.Context())
	require.NoError(t, err)
	_, err = transaction.Exec(t.Context(), `INSERT INTO items VALUES (1)`)
	require.NoError(t, err)
	f := &fixture{recorder: newRecorder(), cluster: cluster}
	f.feed = runFeed(t, getServiceURL(cluster), f.recorder, changefeed.Config{})
	pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT count(*) > 0 FROM pg_stat_activity WHERE application_name = 'pgland_feed' AND wait_event = 'transactionid'`)

	cluster.Primary.Exec(t, `INSERT INTO items VALUES (2); ALTER TABLE others ADD note text`)
	_, err = f.feed.Sync(t.Context())
	assert.ErrorIs(t, err, changefeed.ErrNotStreaming)
	assert.ErrorContains(t, err, "waits for all open write transactions")

	beforeCommit := pgtest.QueryValue[changefeed.LSN](t, cluster.Primary.Connect(t), `SELECT pg_current_wal_insert_lsn()`)
	require.NoError(t, transaction.Commit(t.Context()))
	assert.Greater(t, waitForCoverage(t, f.feed).LSN, beforeCommit)
	assert.Empty(t, f.syncChanges(t))
}

func TestSlotAdvancesPastUnpublishedWAL(t *testing.T) {
	t.Parallel()
	f := startFixture(t, installCluster(t, 0, itemsSchema))
	f.cluster.Primary.Exec(t, `INSERT INTO pgland.schema_changes SELECT 0 FROM generate_series(1, 1000)`)
	end := pgtest.QueryValue[string](t, f.cluster.Primary.Connect(t), `SELECT pg_current_wal_lsn()::text`)
	pgtest.WaitUntilTrue(t, f.cluster.Primary.Connect(t), `SELECT pg_log_standby_snapshot() IS NOT NULL AND restart_lsn >= '`+end+`' FROM pg_replication_slots`)
	assert.Empty(t, f.gaps)
}

// blockedConsumer blocks in ApplyChange until unblocked is closed.
type blockedConsumer struct {
	*recorder
	unblocked chan struct{}
}

func (c blockedConsumer) ApplyChange(*changefeed.Change) { <-c.unblocked }

func TestSlotIsDroppedPastTheWALLimit(t *testing.T) {
	t.Parallel()
	cluster := installCluster(t, 0, itemsSchema)
	consumer := blockedConsumer{newRecorder(), make(chan struct{})}
	waitForCoverage(t, runFeed(t, getServiceURL(cluster), consumer, changefeed.Config{MaxRetainedWALBytes: 1 << 20}))
	func() {
		defer close(consumer.unblocked)
		cluster.Primary.Exec(t, `INSERT INTO items VALUES (0)`)
		cluster.Primary.Exec(t, `INSERT INTO items SELECT generate_series(1, 20000)`)
		pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT count(*) = 0 FROM pg_replication_slots`)
	}()
	assert.ErrorIs(t, pgtest.ReceiveValue(t, consumer.gaps), changefeed.ErrLagLimit)
	pgtest.ReceiveValue(t, consumer.starts)
	pgtest.ReceiveValue(t, consumer.starts)
}

// The test runs itself as a child process, which runs a feed until its second
// coverage starts.
func TestServerDropsTheSlotOfAPausedProcess(t *testing.T) {
	if url := os.Getenv(childURLVariable); url != "" {
		consumer := newRecorder()
		runFeed(t, url, consumer, changefeed.Config{ServerTimeout: 2 * time.Second})
		pgtest.ReceiveValue(t, consumer.starts)
		assert.Error(t, pgtest.ReceiveValue(t, consumer.gaps))
		pgtest.ReceiveValue(t, consumer.starts)
		return
	}
	t.Parallel()
	cluster := installCluster(t, 0, itemsSchema)
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childURLVariable+"="+getServiceURL(cluster))
	require.NoError(t, child.Start())
	pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT count(flush_lsn) = 1 FROM pg_stat_replication`)

	require.NoError(t, child.Process.Signal(syscall.SIGSTOP))
	pgtest.WaitUntilTrue(t, cluster.Primary.Connect(t), `SELECT count(*) = 0 FROM pg_replication_slots`)
	require.NoError(t, child.Process.Signal(syscall.SIGCONT))
	assert.NoError(t, child.Wait())
}

// countingConsumer counts changes and allocates nothing.
type countingConsumer struct{ changeCount atomic.Int64 }

func (*countingConsumer) StartCoverage(changefeed.Position)        {}
func (*countingConsumer) EndCoverage(error)                        {}
func (*countingConsumer) BeginTransaction(changefeed.Transaction)  {}
func (*countingConsumer) CommitTransaction(changefeed.Transaction) {}
func (c *countingConsumer) ApplyChange(*changefeed.Change)         { c.changeCount.Add(1) }

// The test is not parallel, because it measures the process's allocations.
