package fence_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// Each of the two waits is shorter than the limit of 2.5 s.
func TestWaitsOfOneStatementAreSummed(t *testing.T) {
	f := newFixture(t)
	var customer <-chan error
	err := f.run(func(ctx context.Context, guard *fence.Guard) error {
		f.executeLocking(ctx, guard, 0, `SELECT pg_advisory_lock(1), pg_advisory_xact_lock(2)`)
		customer = f.startCustomer(`SELECT pg_advisory_lock(1), pg_sleep(0.2), pg_advisory_lock(2)`)
		_, err := f.connection.Exec(ctx, `SELECT pg_sleep(2), pg_advisory_unlock(1), pg_sleep(2.2)`)
		return err
	})
	assert.Contains(t, requireFenceError(t, err, fence.KindTimeout).Detail, "was waiting for a lock")
	require.NoError(t, <-customer)
}

func TestTryIsNotRepeatedDuringAStatementThatItDelayed(t *testing.T) {
	f := newFixture(t)
	_, err := f.admin.Exec(t.Context(), `SELECT pg_advisory_lock(1)`)
	require.NoError(t, err)
	err = f.run(func(ctx context.Context, guard *fence.Guard) error {
		err := guard.Try(ctx, func(ctx context.Context) error {
			f.executeLocking(ctx, guard, time.Hour, creditSQL)
			f.startCustomer(customerSQL + ` RETURNING pg_advisory_lock(1)`)
			_, err := f.connection.Exec(ctx, `SELECT pg_sleep(60)`)
			return err
		})
		assert.False(t, requireFenceError(t, err, fence.KindTimeout).CanRetry)
		return err
	})
	requireFenceError(t, err, fence.KindTimeout)
}

// The node agent gives a backend priority only for as long as its watchdog runs.
func TestWatchdogWaitsForTheBackendThatItHasTerminated(t *testing.T) {
	f := newFixture(t)
	_, err := f.connection.Exec(t.Context(), `SELECT pg_advisory_lock(1)`)
	require.NoError(t, err)
	guardedPID := int(f.connection.PgConn().PID())
	require.NoError(t, syscall.Kill(guardedPID, syscall.SIGSTOP))
	defer func() { assert.NoError(t, syscall.Kill(guardedPID, syscall.SIGCONT)) }()
	var hasWaited bool
	require.NoError(t, pgtest.Connect(t, f.ServiceURL).QueryRow(t.Context(), fmt.Sprintf(`
		SELECT has_terminated AND clock_timestamp() - now() > '1s' FROM pgland.watch_transaction(%d, 1, '0', '0', '0', '0')`, guardedPID)).Scan(&hasWaited))
	assert.True(t, hasWaited)
}
