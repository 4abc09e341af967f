package fence_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/fence"
)

const (
	creditSQL   = `UPDATE accounts SET balance = balance + 1 WHERE id = 1`
	customerSQL = `UPDATE accounts SET balance = balance * 2 WHERE id = 1`
	stateSQL    = `SELECT (balance, (SELECT count(*) FROM ledger)) FROM accounts WHERE id = 1`
)

func TestInterruptedTryKeepsItsPreparation(t *testing.T) {
	for name, waitForInterrupt := range map[string]func(context.Context, *fixture, *fence.Guard) error{
		"inside a statement": func(ctx context.Context, f *fixture, _ *fence.Guard) error {
			_, err := f.connection.Exec(ctx, `SELECT pg_sleep(60)`)
			return err
		},
		"between statements": func(ctx context.Context, _ *fixture, guard *fence.Guard) error {
			ctx, cancel := guard.WithInterrupt(ctx)
			defer cancel()
			<-ctx.Done()
			return ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.runner.Limits.FenceTimeout = 30 * time.Minute // Only the expected duration can cause the interrupt.
			require.NoError(t, f.run(func(ctx context.Context, guard *fence.Guard) error {
				_, err := f.connection.Exec(ctx, `INSERT INTO ledger VALUES (1)`)
				require.NoError(t, err)
				for range 3 {
					var customer <-chan error
					err := guard.Try(ctx, func(ctx context.Context) error {
						f.executeLocking(ctx, guard, time.Hour, creditSQL)
						customer = f.startCustomer(customerSQL)
						return waitForInterrupt(ctx, f, guard)
					})
					require.True(t, requireFenceError(t, err, fence.KindTimeout).CanRetry)
					require.NoError(t, <-customer)
				}
				return guard.Try(ctx, func(ctx context.Context) error { return f.commit(ctx, guard, creditSQL) })
			}))
			assert.Equal(t, "(801,1)", f.queryText(stateSQL))
		})
	}
}

func TestWorkThatCaughtAnInterruptDoesNotCommit(t *testing.T) {
	f := newFixture(t)
	f.runner.Limits.FenceTimeout = 30 * time.Minute
	var customer <-chan error
	err := f.run(func(ctx context.Context, guard *fence.Guard) error {
		batch := &pgx.Batch{}
		require.NoError(t, guard.StartFence(ctx, batch, fence.Fence{ExpectedDuration: time.Hour}))
		batch.Queue(creditSQL)
		require.NoError(t, f.connection.SendBatch(ctx, batch).Close())
		customer = f.startCustomer(customerSQL)
		batch = &pgx.Batch{}
		batch.Queue(`DO $$ BEGIN PERFORM pg_sleep(60); EXCEPTION WHEN query_canceled THEN NULL; END $$`)
		guard.QueueCommit(batch)
		return f.connection.SendBatch(ctx, batch).Close()
	})
	requireFenceError(t, err, fence.KindTimeout)
	require.NoError(t, <-customer)
	assert.Equal(t, "(200,0)", f.queryText(stateSQL))
	assert.False(t, f.connection.IsClosed())
}

// A customer waits for a row of a committed subtransaction on the top-level transaction ID.
func TestTryCannotBeRepeatedWhileACustomerStillWaits(t *testing.T) {
	f := newFixture(t)
	var customer <-chan error
	err := f.run(func(ctx context.Context, guard *fence.Guard) error {
		err := guard.Try(ctx, func(ctx context.Context) error {
			f.executeLocking(ctx, guard, time.Hour, `DO $$ BEGIN `+creditSQL+`; EXCEPTION WHEN division_by_zero THEN NULL; END $$`)
			customer = f.startCustomer(customerSQL)
			_, err := f.connection.Exec(ctx, `SELECT pg_sleep(60)`)
			return err
		})
		assert.False(t, requireFenceError(t, err, fence.KindTimeout).CanRetry)
		return err
	})
	requireFenceError(t, err, fence.KindTimeout)
	require.NoError(t, <-customer)
}

func TestDeadlineOfAFailedTryDoesNotEndTheSession(t *testing.T) {
	f := newFixture(t)
	f.runner.Limits.FenceTimeout = time.Second
	require.NoError(t, f.run(func(ctx context.Context, guard *fence.Guard) error {
		err := guard.Try(ctx, func(ctx context.Context) error { return f.commit(ctx, guard, `SELECT 1 / 0`) })
		require.ErrorContains(t, err, "division by zero")
		time.Sleep(f.runner.Limits.FenceTimeout)
		return guard.Try(ctx, func(ctx context.Context) error { return f.commit(ctx, guard, creditSQL) })
	}))
	assert.Equal(t, "(101,0)", f.queryText(stateSQL))
}

// PostgreSQL cannot open a hot standby from a checkpoint at which a cache has overflowed.
func TestTriesDoNotOverflowTheSubtransactionCache(t *testing.T) {
	f := newFixture(t)
	rows := f.listAccountLocks(0)
	errRetry := errors.New("retry")
	require.NoError(t, f.run(func(ctx context.Context, guard *fence.Guard) error {
		for range 70 {
			require.ErrorIs(t, guard.Try(ctx, func(ctx context.Context) error {
				f.lockAndExecute(ctx, guard, rows, creditSQL)
				require.Equal(t, "false", f.queryText(fmt.Sprintf(`SELECT subxact_overflowed
					FROM pg_stat_get_backend_idset() backend, pg_stat_get_backend_subxact(backend) WHERE pg_stat_get_backend_pid(backend) = %d`, f.connection.PgConn().PID())))
				return errRetry
			}), errRetry)
		}
		return nil
	}))
}

// drainCounter is a primary without load.
type drainCounter struct{ waitCount int }

func (*drainCounter) ShortenTimeout(timeout time.Duration) time.Duration { return timeout }

func (*drainCounter) FindDeferralReason() string { return "" }

func (*drainCounter) HasHotRow() bool { return false }

func (c *drainCounter) WaitForDrain(context.Context, int, time.Time) (bool, error) {
	c.waitCount++
	return true, nil
}

func TestTryAfterAnInterruptWaitsForTheBacklog(t *testing.T) {
	f := newFixture(t)
	counter := &drainCounter{}
	options := f.runner.Options
	options.Load = counter
	f.runner = fence.NewRunner(options)
	defer f.runner.Close()
	require.NoError(t, f.run(func(ctx context.Context, guard *fence.Guard) error {
		requireFenceError(t, guard.Try(ctx, func(ctx context.Context) error {
			f.executeLocking(ctx, guard, time.Hour, creditSQL)
			f.startCustomer(customerSQL)
			_, err := f.connection.Exec(ctx, `SELECT pg_sleep(60)`)
			return err
		}), fence.KindTimeout)
		return guard.Try(ctx, func(context.Context) error { return nil })
	}))
	assert.Equal(t, 1, counter.waitCount)
}

type stalledLoad struct{ drainCounter }

func (*stalledLoad) FindDeferralReason() string { return "commits stall" }

func TestNoLockIsTakenWhileCommitsStall(t *testing.T) {
	f := newFixture(t)
	f.runner.Load = &stalledLoad{}
	err := f.run(func(ctx context.Context, guard *fence.Guard) error {
		err := guard.Try(ctx, func(ctx context.Context) error { return f.commit(ctx, guard, creditSQL) })
		assert.False(t, requireFenceError(t, err, fence.KindDeferred).CanRetry)
		return err
	})
	assert.Equal(t, "commits stall", requireFenceError(t, err, fence.KindDeferred).Detail)
	assert.Equal(t, "(100,0)", f.queryText(stateSQL))
}
