package fence_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/fence"
)

// runInterruptedCommit executes sql after the start of a fence's commit, once the watchdog has interrupted for a customer who adds 1 to a balance.
func (f *fixture) runInterruptedCommit(sql string) error {
	var customer <-chan error
	err := f.run(func(ctx context.Context, guard *fence.Guard) error {
		batch := &pgx.Batch{}
		// The expected duration makes the watchdog interrupt as soon as a customer waits.
		require.NoError(f.t, guard.StartFence(ctx, batch, fence.Fence{IsRelaxed: true, ExpectedDuration: time.Minute}))
		batch.Queue(`UPDATE accounts SET balance = 0 WHERE id = 1`)
		guard.QueueCommitStart(batch)
		require.NoError(f.t, f.connection.SendBatch(ctx, batch).Close())
		customer = f.startCustomer(`UPDATE accounts SET balance = balance + 1 WHERE id = 1`)
		interruptContext, cancel := guard.WithInterrupt(ctx)
		defer cancel()
		<-interruptContext.Done()
		batch = &pgx.Batch{}
		batch.Queue(sql)
		guard.QueueCommit(batch)
		return f.connection.SendBatch(ctx, batch).Close()
	})
	require.NoError(f.t, <-customer)
	return err
}

func TestInterruptDoesNotCancelAStartedCommit(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.runInterruptedCommit(`SELECT`))
	assert.Equal(t, "1", f.queryText(`SELECT balance FROM accounts WHERE id = 1`))
}

func TestStartedCommitIsTerminatedAtTheWaitLimit(t *testing.T) {
	f := newFixture(t)
	requireFenceError(t, f.runInterruptedCommit(`SELECT pg_sleep(50)`), fence.KindTimeout)
	assert.Equal(t, "101", f.queryText(`SELECT balance FROM accounts WHERE id = 1`))
}
