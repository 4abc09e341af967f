package fence_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// verifyWaitEndsBeforeADeadlockCheck lets a transaction wait for a lock before BeginLocking. A customer
// could close a cycle through it at any moment, so it must not wait during another customer's deadlock check.
func verifyWaitEndsBeforeADeadlockCheck(t *testing.T, f *fixture) {
	f.Exec(t, `ALTER DATABASE `+f.Name+` SET deadlock_timeout = '200ms'`)
	f.runner.Limits.FenceTimeout = 20 * time.Second
	pgtest.Execute(t, f.admin, `BEGIN; SELECT FROM accounts WHERE id IN (2, 3) FOR UPDATE`)
	// Each iteration has one deadlock check.
	f.startCustomer(`DO $$ BEGIN PERFORM set_config('lock_timeout', '220ms', false); LOOP
		BEGIN UPDATE accounts SET balance = 0 WHERE id = 3; EXIT; EXCEPTION WHEN lock_not_available THEN END; END LOOP; END $$`)
	err := f.run(func(ctx context.Context, _ *fence.Guard) error {
		_, err := f.connection.Exec(ctx, `INSERT INTO ledger VALUES (1), (2)`)
		return err
	})
	assert.Contains(t, requireFenceError(t, err, fence.KindTimeout).Detail, "nearly deadlock_timeout")
}

func TestWaitBeforeLockingEndsBeforeACustomersDeadlockCheck(t *testing.T) {
	verifyWaitEndsBeforeADeadlockCheck(t, newFixture(t))
}

func TestWatchdogDoesNotPollALargeLockTable(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0, postgres.Settings{"max_locks_per_transaction": "1024"}).Primary
	f := newFixtureOn(t, installtest.InstallInto(t, node.Database, schemaSQL))
	pgtest.Execute(t, f.Connect(t), `SELECT count(pg_advisory_lock(key)) FROM generate_series(1, 30000) key`)
	// A poll that reads the lock table now fails the watchdog.
	for _, function := range []string{"inspect_locks", "find_due_deadlock_check"} {
		f.Exec(t, fmt.Sprintf(`UPDATE pg_proc SET prosrc = replace(prosrc, 'BEGIN', 'BEGIN ASSERT current_query() NOT LIKE ''%%watch_transaction%%'';')
			WHERE oid = 'pgland.%s'::regproc`, function))
	}
	err := f.run(func(ctx context.Context, guard *fence.Guard) error {
		var customer <-chan error
		err := guard.Try(ctx, func(ctx context.Context) error {
			f.executeLocking(ctx, guard, 0, creditSQL)
			customer = f.startCustomer(customerSQL)
			_, err := f.connection.Exec(ctx, `SELECT pg_sleep(60)`)
			return err
		})
		failure := requireFenceError(t, err, fence.KindTimeout)
		require.Contains(t, failure.Detail, "was waiting for a lock")
		require.True(t, failure.CanRetry)
		require.NoError(t, pgtest.ReceiveValue(t, customer))
		return guard.Try(ctx, func(ctx context.Context) error { return f.commit(ctx, guard, creditSQL) })
	})
	require.NoError(t, err)

	f.runner = fence.NewRunner(f.runner.Options) // Its watchdogs get the new deadlock_timeout.
	t.Cleanup(f.runner.Close)
	verifyWaitEndsBeforeADeadlockCheck(t, f)
}

func TestWaitWhoseDeadlockCheckHasPassedInterruptsNothingBesideALargeLockTable(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0, postgres.Settings{"max_locks_per_transaction": "1024"}).Primary
	f := newFixtureOn(t, installtest.InstallInto(t, node.Database, schemaSQL))
	f.Exec(t, `ALTER DATABASE `+f.Name+` SET deadlock_timeout = '5s'`)
	f.runner.Limits.FenceTimeout = 20 * time.Second
	pgtest.Execute(t, f.Connect(t), `SELECT count(pg_advisory_lock(key)) FROM generate_series(1, 30000) key`)
	f.startCustomer(`SELECT pg_advisory_lock(1)`)
	pgtest.WaitUntilTrue(t, f.admin, `SELECT EXISTS (SELECT FROM pg_locks WHERE waitstart < clock_timestamp() - interval '5.1 s')`)
	pgtest.Execute(t, f.admin, `BEGIN; SELECT FROM accounts WHERE id = 2 FOR UPDATE`)
	err := f.run(func(ctx context.Context, _ *fence.Guard) error {
		_, err := f.connection.Exec(ctx, `SET LOCAL lock_timeout = '300ms'; INSERT INTO ledger VALUES (1), (2)`)
		return err
	})
	require.Error(t, err)
	assert.NotContains(t, err.Error(), "nearly deadlock_timeout")

	t.Run("in a transaction that is older than deadlock_timeout", func(t *testing.T) {
		err := f.run(func(ctx context.Context, _ *fence.Guard) error {
			_, err := f.connection.Exec(ctx, `SELECT pg_sleep(5); INSERT INTO ledger VALUES (1), (2)`)
			return err
		})
		require.ErrorContains(t, err, "nearly deadlock_timeout")
		t.Skip("expected failure: ", err)
	})
}
