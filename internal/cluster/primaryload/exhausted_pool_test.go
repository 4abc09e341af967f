package primaryload

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

var queuedTestSample = Sample{ActiveSessionCount: 90, RowWaiterCount: 20, QueuedSessionCount: 60}

func TestExhaustedPoolNeverBecomesTheBaseline(t *testing.T) {
	for name, monitor := range map[string]*Monitor{"from the start": NewMonitor(nil, testLimits), "after a usual state": newLoadedMonitor(testLimits)} {
		monitor.history.addSamples(queuedTestSample, 0.6*usualTestRate, 3*historyWindow)
		assert.Equal(t, ExhaustedPoolReason, monitor.FindHeadroomShortage(), name)
		assert.Equal(t, ExhaustedPoolReason, monitor.history.FindWaitReason(Work{BlocksCustomers: true}, testLimits), name)
		assert.Empty(t, monitor.history.FindWaitReason(Work{}, testLimits), name)
		assert.Empty(t, monitor.history.FindWaitReason(Work{BlocksCustomers: true, IsCleanup: true}, testLimits), name)
		assert.True(t, monitor.hasCurrentLag(false), name)
		assert.False(t, monitor.hasCurrentLag(true), name)
		assert.True(t, monitor.AreCustomersDelayed(), name)

		monitor.history.addSamples(usualTestSample, usualTestRate, 2*exhaustionWindow)
		assert.Empty(t, monitor.history.FindWaitReason(Work{BlocksCustomers: true}, testLimits), name)
		for monitor.FindHeadroomShortage() != "" {
			monitor.history.addSamples(usualTestSample, usualTestRate, time.Second)
		}
		assert.Equal(t, usualTestSample.ActiveSessionCount, monitor.NewOverloadDetector().usual.activeSessionCount, name)
	}
}

func TestExhaustedPoolIsAnOverloadAtAnyRate(t *testing.T) {
	monitor := newLoadedMonitor(testLimits)
	detector := monitor.NewOverloadDetector()
	monitor.history.addSamples(queuedTestSample, usualTestRate, overloadWindow/2)
	assert.False(t, detector.isOverloaded(&monitor.history))
	monitor.history.addSamples(queuedTestSample, usualTestRate, overloadWindow)
	assert.True(t, detector.isOverloaded(&monitor.history))
}

func TestQueueOfAStallOrADevelopersMachineIsNoExhaustedPool(t *testing.T) {
	var history History
	history.addSamples(queuedTestSample, usualTestRate, historyWindow)
	assert.False(t, history.hasExhaustedPool(Limits{MaxSchedulingDelay: time.Hour}))
	history.addSamples(queuedTestSample, 0, 2*exhaustionWindow)
	assert.False(t, history.hasExhaustedPool(testLimits))
}

const (
	lockRowSQL   = `SELECT FROM accounts FOR UPDATE`
	lockTableSQL = `TRUNCATE ledger`
	// waiterCount sessions are a queue for one kind of lock.
	waiterCount = 9
)

// startWaiters returns a pool for samples, and a session that holds the locks of lockStatements. For
// each of those, waiterCount customers repeat it, with lockTimeout, until they get the lock.
func startWaiters(t *testing.T, lockTimeout string, lockStatements ...string) (*installtest.Database, *primary.Pool, *pgx.Conn) {
	database := installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1); CREATE TABLE ledger (id int PRIMARY KEY)`)
	pool, err := primary.Connect(t.Context(), database.ServiceURL, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	holder := pgtest.Connect(t, database.AppURL)
	pgtest.Execute(t, holder, `BEGIN; `+strings.Join(lockStatements, ";"))
	var customers sync.WaitGroup
	for _, lockSQL := range slices.Repeat(lockStatements, waiterCount) {
		connection := pgtest.Connect(t, database.AppURL)
		pgtest.Execute(t, connection, `SET lock_timeout = '`+lockTimeout+`'`)
		customers.Go(func() {
			for isWaiting := true; isWaiting && t.Context().Err() == nil; {
				_, err := connection.Exec(t.Context(), lockSQL)
				isWaiting = err != nil
			}
		})
	}
	t.Cleanup(customers.Wait)
	waitForSample(t, pool, func(sample Sample) bool { return sample.ActiveSessionCount == waiterCount*len(lockStatements) })
	return database, pool, holder
}

func waitForSample(t *testing.T, pool *primary.Pool, isExpected func(Sample) bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		sample, err := readSample(t.Context(), pool, false)
		return err == nil && isExpected(sample)
	}, time.Minute, drainPollInterval)
}

func TestSampleCountsOnlyTheQueuesOfPoolsWithFewIdleSessions(t *testing.T) {
	database, pool, _ := startWaiters(t, "500ms", lockRowSQL, lockTableSQL)
	for range waiterCount + 1 {
		pgtest.Connect(t, database.AdminURL)
	}
	waitForSample(t, pool, func(sample Sample) bool { return sample.QueuedSessionCount == 2*waiterCount })
	for range waiterCount + 1 {
		pgtest.Connect(t, database.AppURL)
	}
	requireNoQueuedSessions(t, pool)
}

func requireNoQueuedSessions(t *testing.T, pool *primary.Pool) {
	t.Helper()
	for range 20 {
		sample, err := readSample(t.Context(), pool, false)
		require.NoError(t, err)
		require.Zero(t, sample.QueuedSessionCount)
		time.Sleep(drainPollInterval)
	}
}

func TestSampleOmitsTheQueueOfOneHotRow(t *testing.T) {
	_, pool, _ := startWaiters(t, "500ms", lockRowSQL, lockRowSQL, lockRowSQL)
	requireNoQueuedSessions(t, pool)
}

func TestSampleOmitsTheWaitsOfIdleWorkers(t *testing.T) {
	_, pool, holder := startWaiters(t, "0", lockRowSQL, lockTableSQL)
	pgtest.Execute(t, holder, `SELECT pg_sleep(1)`)
	requireNoQueuedSessions(t, pool)
}

func TestStagingWaitsUntilTheQueuesOfTrialsDrainInTime(t *testing.T) {
	_, pool, holder := startWaiters(t, "0", lockRowSQL)
	monitor := NewMonitor(pool, testLimits)
	monitor.history.addSamples(Sample{}, usualTestRate, 10*time.Minute)
	blockCount := 0
	trials := monitor.NewHeadroomTrials(func(context.Context) error {
		blockCount++
		return nil
	})
	findShortage := func() string {
		shortage, err := trials.FindShortage(t.Context())
		require.NoError(t, err)
		return shortage
	}
	assert.Empty(t, monitor.FindHeadroomShortage(), "customers have not lagged")
	assert.Contains(t, findShortage(), "the primary has no headroom")

	pgtest.Execute(t, holder, `COMMIT`)
	for findShortage() != "" {
		time.Sleep(drainPollInterval)
	}
	assert.GreaterOrEqual(t, blockCount, requiredTrialScore+2, "one more fast drain makes up for the slow one")
}

func TestOccasionalFastDrainsShowNoHeadroom(t *testing.T) {
	trials := NewMonitor(nil, testLimits).NewHeadroomTrials(nil)
	for index := range 100 {
		trials.recordTrial(index%5 >= 3, time.Now())
		assert.Less(t, trials.score, requiredTrialScore)
	}
}

func TestBacklogOfASmallPoolNeverBecomesTheBaseline(t *testing.T) {
	monitor := NewMonitor(nil, testLimits)
	monitor.history.addSamples(Sample{ActiveSessionCount: 12, RowWaiterCount: 10}, 1000, historyWindow)
	require.Empty(t, monitor.FindHeadroomShortage())
	t.Skip("expected failure: staging may start beside a pool whose sessions have all been busy since the first sample")
}

func TestTriggersAreRemovedBeforeCustomersLagBy50Milliseconds(t *testing.T) {
	monitor := newLoadedMonitor(testLimits)
	detector := monitor.NewOverloadDetector()
	detector.StopsEarly = true
	for !detector.isOverloaded(&monitor.history) {
		monitor.history.addSamples(queuedTestSample, 0.7*usualTestRate, SampleInterval)
	}
	lag := monitor.history.lag.getDuration()
	require.Greater(t, lag, maxProtectedDelay)
	t.Skip("expected failure: at 70% of their rate, customers lag by ", lag, " when the overload is detected")
}
