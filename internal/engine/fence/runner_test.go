package fence_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestStatementThatCannotGetItsLockLetsCustomersContinue(t *testing.T) {
	f := newFixture(t)
	f.runner.Limits.FenceTimeout = time.Second
	holder := pgtest.Connect(t, f.AppURL)
	_, err := holder.Exec(t.Context(), `BEGIN; `+creditSQL)
	require.NoError(t, err)
	addColumn := func() error {
		f.connection = f.Connect(t)
		return f.runner.Run(t.Context(), fence.Transaction{Connection: f.connection}, func(ctx context.Context, guard *fence.Guard) error {
			guard.SetActivity("adding a column")
			return f.commit(ctx, guard, `ALTER TABLE accounts ADD note text`)
		})
	}
	err = addColumn()
	failure := requireFenceError(t, err, fence.KindTimeout)
	assert.Contains(t, failure.Detail, "adding a column")
	assert.EqualValues(t, holder.PgConn().PID(), failure.BlockerPID)

	_, err = holder.Exec(t.Context(), `COMMIT`)
	require.NoError(t, err)
	f.runner.Limits.FenceTimeout = time.Minute
	require.NoError(t, addColumn())
	assert.Equal(t, "0", f.queryText(`SELECT count(note) FROM accounts`))
}

func TestTransactionEndsWhenThePrimarysClockIsSetBack(t *testing.T) {
	f := newFixture(t)
	runner := pgtest.Connect(t, f.RunnerURL)
	guard := func(watchKey int64, step time.Duration) bool {
		var now time.Time
		require.NoError(t, runner.QueryRow(t.Context(), `SELECT now() FROM pg_advisory_lock(5)`).Scan(&now))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return f.runner.RunClockGuard(ctx, runner.PgConn().PID(), watchKey, now.Add(step))
	}
	assert.False(t, guard(5, 0), "the clock is steady")
	assert.False(t, guard(6, time.Minute), "the transaction has ended")
	assert.True(t, guard(5, time.Minute))
	_, err := runner.Exec(t.Context(), `SELECT pg_sleep(10)`)
	assert.Error(t, err)
}

func TestLockingDoesNotBeginJustBeforeADeadlockCheck(t *testing.T) {
	f := newFixture(t)
	_, err := f.admin.Exec(t.Context(), `BEGIN; SELECT FROM accounts WHERE id = 3 FOR UPDATE`)
	require.NoError(t, err)
	waiter, admin := pgtest.Connect(t, f.AppURL), f.Connect(t)
	var wait sync.WaitGroup
	wait.Go(func() {
		_, err := waiter.Exec(t.Context(), `UPDATE accounts SET balance = 0 WHERE id = 3`)
		assert.NoError(t, err)
	})
	var waitStart *time.Time
	for waitStart == nil {
		require.NoError(t, admin.QueryRow(t.Context(), `SELECT min(waitstart) FROM pg_locks WHERE pid = $1`, waiter.PgConn().PID()).Scan(&waitStart))
	}
	var isAfterCheck bool
	require.NoError(t, admin.QueryRow(t.Context(), `
		WITH due AS MATERIALIZED (SELECT clock_timestamp() + '40ms' AS check_time)
		SELECT clock_timestamp() > check_time FROM due, pgland.begin_locking(check_time - $1, 0)`, waitStart).Scan(&isAfterCheck))
	assert.True(t, isAfterCheck)
	_, err = f.admin.Exec(t.Context(), `COMMIT`)
	require.NoError(t, err)
	wait.Wait()
}

func TestDeadlockCheckInAnotherDatabaseIsIgnored(t *testing.T) {
	f, other := newFixture(t), pgtest.NewDatabase(t)
	holder, waiter := other.Connect(t), other.Connect(t)
	_, err := holder.Exec(t.Context(), `SELECT pg_advisory_lock(1)`)
	require.NoError(t, err)
	var wait sync.WaitGroup
	defer wait.Wait()
	defer holder.Close(t.Context())
	waiterPID := waiter.PgConn().PID()
	wait.Go(func() { _, _ = waiter.Exec(t.Context(), `SELECT pg_advisory_lock(1)`) })
	require.Eventually(t, func() (isWaiting bool) {
		err := holder.QueryRow(t.Context(), `SELECT waitstart IS NOT NULL FROM pg_locks WHERE pid = $1 AND NOT granted`, waiterPID).Scan(&isWaiting)
		return err == nil && isWaiting
	}, time.Minute, time.Millisecond)
	assert.NotEqual(t, fmt.Sprint(waiterPID), f.queryText(`SELECT coalesce(pgland.find_due_deadlock_check('1h', '1h')::text, '')`))
}

func TestScriptNeedsNoSuperuser(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, fence.RunScript(t.Context(), pgtest.Connect(t, f.ServiceURL), `SELECT pgland.republish_requested_table()`))
}
