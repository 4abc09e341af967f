package changefeed_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	accountsSchema = `CREATE TABLE accounts (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, balance bigint, status text, updated_at timestamptz)`
	// insertAccounts commits $1 transactions of $2 rows.
	insertAccounts = `
		CREATE PROCEDURE insert_accounts(transaction_count int, row_count int) LANGUAGE plpgsql AS $$ BEGIN
		  FOR i IN 1..transaction_count LOOP
		    IF row_count = 3 THEN
		      INSERT INTO accounts (balance, status, updated_at) VALUES (990000, 'active', now()), (990000, 'active', now()), (990000, 'active', now());
		    ELSE
		      INSERT INTO accounts (balance, status, updated_at) SELECT 990000, 'active', now() FROM generate_series(1, row_count);
		    END IF;
		    COMMIT;
		  END LOOP;
		END $$`
)

// pausableConsumer blocks in ApplyChange while its mutex is held.
type pausableConsumer struct {
	countingConsumer
	mutex sync.Mutex
}

func (c *pausableConsumer) ApplyChange(change *changefeed.Change) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.countingConsumer.ApplyChange(change)
}

// BenchmarkThroughput measures how fast a backlog is drained. It is so much
// larger than the socket buffers that their content hardly counts.
func BenchmarkThroughput(b *testing.B) {
	const rowCount = 600_000
	for _, rowsPerTransaction := range []int{3, 1000} {
		b.Run(fmt.Sprintf("rows_per_transaction=%d", rowsPerTransaction), func(b *testing.B) {
			cluster := installCluster(b, 0, accountsSchema+";"+insertAccounts, postgres.Settings{"synchronous_commit": "off"})
			consumer := &pausableConsumer{}
			feed := runFeed(b, getServiceURL(cluster), consumer, changefeed.Config{})
			waitForCoverage(b, feed)
			var drainTime time.Duration
			initialCPUTime := getCPUTime(b)
			for b.Loop() {
				consumer.mutex.Lock()
				cluster.Primary.Exec(b, fmt.Sprintf(`CALL insert_accounts(%d, %d)`, rowCount/rowsPerTransaction, rowsPerTransaction))
				startedAt := time.Now()
				consumer.mutex.Unlock()
				_, err := feed.Sync(b.Context())
				require.NoError(b, err)
				drainTime += time.Since(startedAt)
				require.Equal(b, int64(rowCount), consumer.changeCount.Swap(0))
			}
			b.ReportMetric(float64(b.N*rowCount)/drainTime.Seconds(), "changes/s")
			b.ReportMetric(float64((getCPUTime(b)-initialCPUTime).Nanoseconds())/float64(b.N*rowCount), "cpu-ns/change")
		})
	}
}

// startWriters commits three rows per transaction asynchronously at a fixed rate,
// until the returned function is called. A further session that commits synchronously
// keeps their WAL flushed, and so decodable.
func startWriters(b *testing.B, cluster *pgtest.Cluster, rowsPerSecond int, hasSynchronousCommits bool) (stop func()) {
	const writerCount, rowsPerCall = 6, 90
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	for range min(writerCount, rowsPerSecond) {
		conn := cluster.Connect(b)
		writers.Go(func() {
			for dueAt := time.Now(); !isStopped.Load(); dueAt = dueAt.Add(time.Second * writerCount * rowsPerCall / time.Duration(rowsPerSecond)) {
				time.Sleep(time.Until(dueAt))
				_, err := conn.Exec(b.Context(), `CALL insert_accounts($1, 3)`, rowsPerCall/3)
				assert.NoError(b, err)
			}
		})
	}
	if hasSynchronousCommits {
		conn := cluster.Connect(b)
		writers.Go(func() {
			for ; !isStopped.Load(); time.Sleep(500 * time.Microsecond) {
				_, err := conn.Exec(b.Context(), `SET LOCAL synchronous_commit = on; INSERT INTO accounts DEFAULT VALUES`)
				assert.NoError(b, err)
			}
		})
	}
	return func() { isStopped.Store(true); writers.Wait() }
}

// measureSync calls Sync with pauses, as landings do, while isRunning returns true.
func measureSync(b *testing.B, feed *changefeed.Feed, consumer *countingConsumer, isRunning func() bool) {
	var durations []time.Duration
	initialCPUTime, firstAt := getCPUTime(b), time.Now()
	consumer.changeCount.Store(0)
	for isRunning() {
		time.Sleep(25 * time.Millisecond)
		startedAt := time.Now()
		_, err := feed.Sync(b.Context())
		require.NoError(b, err)
		durations = append(durations, time.Since(startedAt))
	}
	slices.Sort(durations)
	for unit, percentile := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(durations[(len(durations)-1)*percentile/100].Seconds()*1000, unit)
	}
	b.ReportMetric(float64(consumer.changeCount.Load())/time.Since(firstAt).Seconds(), "changes/s")
	b.ReportMetric((getCPUTime(b)-initialCPUTime).Seconds()/time.Since(firstAt).Seconds(), "cores")
}

func startDurableFeed(b *testing.B) (*pgtest.Cluster, *changefeed.Feed, *countingConsumer) {
	cluster := installCluster(b, 0, accountsSchema+";"+insertAccounts, postgres.Settings{
		"synchronous_commit": "off", "fsync": "on", "shared_buffers": "2GB", "max_wal_size": "8GB", "wal_init_zero": "off", "max_slot_wal_keep_size": "-1",
	})
	consumer := &countingConsumer{}
	feed := runFeed(b, getServiceURL(cluster), consumer, changefeed.Config{})
	waitForCoverage(b, feed)
	return cluster, feed, consumer
}

// BenchmarkSync measures the catch-up beside small transactions, for 10 s. Use -benchtime 1x.
func BenchmarkSync(b *testing.B) {
	for _, test := range []struct {
		rowsPerSecond         int
		hasSynchronousCommits bool
	}{{0, false}, {60_000, true}, {60_000, false}, {120_000, true}} {
		b.Run(fmt.Sprintf("rows_per_second=%d/synchronous=%t", test.rowsPerSecond, test.hasSynchronousCommits), func(b *testing.B) {
			cluster, feed, consumer := startDurableFeed(b)
			defer startWriters(b, cluster, test.rowsPerSecond, test.hasSynchronousCommits)()
			endsAt := time.Now().Add(10 * time.Second)
			measureSync(b, feed, consumer, func() bool { return time.Now().Before(endsAt) })
		})
	}
}

// BenchmarkLargeTransaction measures the catch-up beside 60,000 writes per second, from
// the start of one large transaction until after its commit. Use -benchtime 1x.
func BenchmarkLargeTransaction(b *testing.B) {
	for _, rowCount := range []int{100_000, 10_000_000} {
		b.Run(fmt.Sprintf("rows=%d", rowCount), func(b *testing.B) {
			cluster, feed, consumer := startDurableFeed(b)
			defer startWriters(b, cluster, 60_000, true)()
			var isRunning atomic.Bool
			isRunning.Store(true)
			conn := cluster.Connect(b)
			go func() {
				defer isRunning.Store(false)
				startedAt := time.Now()
				_, err := conn.Exec(b.Context(), `CALL insert_accounts(1, $1)`, rowCount)
				assert.NoError(b, err)
				b.ReportMetric(float64(rowCount)/time.Since(startedAt).Seconds(), "large-rows/s")
				time.Sleep(time.Second)
			}()
			measureSync(b, feed, consumer, isRunning.Load)
		})
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
