package primaryload

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestFenceWaitsForAnUnusualQueueButNotForever(t *testing.T) {
	database := installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)`)
	pool, err := primary.Connect(t.Context(), database.ServiceURL, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer pool.Close()
	monitor := NewMonitor(pool, testLimits)
	require.NoError(t, monitor.Observe(t.Context(), true))
	assert.Empty(t, monitor.FindWaitReason(Work{}))

	const waiterCount = 10
	var customers sync.WaitGroup
	defer customers.Wait()
	customerContext, stopCustomers := context.WithCancel(t.Context())
	defer stopCustomers()
	for range waiterCount + 1 {
		connection := pgtest.Connect(t, database.AppURL)
		customers.Go(func() { _, _ = connection.Exec(customerContext, `BEGIN; UPDATE accounts SET balance = balance + 1`) })
	}
	require.Eventually(t, func() bool {
		sample, err := readSample(t.Context(), pool, false)
		return err == nil && sample.RowWaiterCount == waiterCount
	}, time.Minute, drainPollInterval)

	runner := fence.NewRunner(fence.Options{Limits: fence.Limits{FenceTimeout: time.Minute, FenceShare: 1, TransactionTimeout: time.Minute}, Database: pool, Load: monitor})
	defer runner.Close()
	database.Exec(t, `ALTER DATABASE `+database.Name+` SET deadlock_timeout = '1h'`)
	connection := pgtest.Connect(t, database.ServiceURL)
	const fenceDuration = 30 * time.Millisecond
	startedAt := time.Now()
	require.NoError(t, runner.Run(t.Context(), fence.Transaction{Connection: connection}, func(ctx context.Context, guard *fence.Guard) error {
		defer time.Sleep(fenceDuration)
		return guard.StartFence(ctx, &pgx.Batch{}, fence.Fence{IsCharged: true})
	}))
	finish, err := runner.WaitForBudget(t.Context())
	require.NoError(t, err)
	finish()
	assert.GreaterOrEqual(t, time.Since(startedAt), 10*fenceDuration)
}

// Three sessions in a closed loop are the clients of a hot row with a backlog. Their count is not unusual.
func TestFenceWaitsUntilAHotRowHasCaughtUp(t *testing.T) {
	database := installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)`)
	pool, err := primary.Connect(t.Context(), database.ServiceURL, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer pool.Close()
	monitor := NewMonitor(pool, testLimits)

	var isStopped atomic.Bool
	var customers sync.WaitGroup
	defer customers.Wait()
	defer isStopped.Store(true)
	for range 3 {
		customer := pgtest.Connect(t, database.AppURL)
		customers.Go(func() {
			for !isStopped.Load() {
				_, err := customer.Exec(context.Background(), `UPDATE accounts SET balance = balance + 1; SELECT pg_sleep(0.005)`)
				assert.NoError(t, err)
			}
		})
	}
	require.Eventually(t, func() bool {
		sample, err := readSample(t.Context(), pool, false)
		return err == nil && sample.QueueLength > 0
	}, time.Minute, time.Millisecond)
	monitor.history.samples = []Sample{{}, {}, {}, {QueueLength: 2}, {QueueLength: 2}}
	assert.True(t, monitor.HasHotRow())

	// On a busy machine, the sessions can all be idle at one poll.
	require.Eventually(t, func() bool {
		deadline := time.Now().Add(500 * time.Millisecond)
		isDrained, err := monitor.WaitForDrain(t.Context(), 0, deadline)
		return err == nil && !isDrained && time.Now().After(deadline)
	}, time.Minute, time.Millisecond)

	isStopped.Store(true)
	customers.Wait()
	require.Eventually(t, func() bool {
		deadline := time.Now().Add(500 * time.Millisecond)
		isDrained, err := monitor.WaitForDrain(t.Context(), 0, deadline)
		return err == nil && isDrained && time.Now().Before(deadline)
	}, time.Minute, time.Millisecond)
}
