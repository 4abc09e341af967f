package fence

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/clock"
)

// retryDelay is what a try owes customers for the failed try before it.
type retryDelay struct {
	// customerWait is how long a customer had waited at the interrupt.
	customerWait time.Duration
	// needsBudget is true if the failed try had a charged fence.
	needsBudget bool
}

// Try calls body inside a savepoint. If body fails, Try rolls back to the savepoint,
// which releases the locks that body took and ends its fence. After an *Error with
// CanRetry, or an error of body's own, the caller may call Try again, which first lets
// the customers that waited catch up. If body succeeds without committing, its work
// stays, and a later Try is nested in it.
func (g *Guard) Try(ctx context.Context, body func(context.Context) error) error {
	finish, err := g.waitBeforeTry(ctx)
	if err != nil {
		return err
	}
	defer finish()
	batch := &pgx.Batch{}
	g.queueSavepoint(batch, "pgland_try")
	err = g.connection.SendBatch(ctx, batch).Close()
	if err != nil {
		return err
	}
	firstLocking := g.firstLocking
	err = body(ctx)
	if err == nil || !g.isInTransaction() {
		return err
	}
	g.firstLocking = firstLocking
	return g.restoreSavepoint(ctx, err)
}

func (g *Guard) waitBeforeTry(ctx context.Context) (finish func(), err error) {
	ctx, cancel := g.WithInterrupt(ctx)
	defer cancel()
	delay := g.retry
	g.retry = retryDelay{}
	if delay.needsBudget {
		return g.runner.WaitForBudget(ctx)
	}
	if delay.customerWait > 0 {
		err = clock.Sleep(ctx, delay.customerWait)
	}
	return func() {}, err
}

// restoreSavepoint ends a try whose body returned bodyError, and returns the try's error.
func (g *Guard) restoreSavepoint(ctx context.Context, bodyError error) error {
	var wasInterrupted bool
	var isBlocking bool
	err := repeatWhileCancelled(ctx, func(ctx context.Context) error {
		// The rollback restores the setting transaction_timeout, but does not stop its timer.
		_, err := g.connection.Exec(ctx, `ROLLBACK TO SAVEPOINT pgland_try; SET LOCAL transaction_timeout = 0`)
		if err != nil {
			return err
		}
		batch := &pgx.Batch{}
		batch.Queue(`SELECT was_interrupted, is_blocking FROM pgland.end_try($1)`, g.watchKey).
			QueryRow(func(row pgx.Row) error { return row.Scan(&wasInterrupted, &isBlocking) })
		batch.Queue(`RELEASE SAVEPOINT pgland_try`)
		return g.connection.SendBatch(ctx, batch).Close()
	})
	if err != nil {
		closeConnection(g.connection)
		return err
	}
	g.retry.needsBudget = g.fence != nil && g.fence.turn.isCharged
	g.endFence()
	var current interrupt
	// A cancellation can fail end_try after the watchdog has seen it, and its repetition reports none.
	if wasInterrupted || g.watchdog.getInterruptContext().Err() != nil {
		current, err = g.watchdog.takeInterrupt(ctx)
		if err != nil {
			return err
		}
	}
	g.retry.customerWait = current.customerWait
	err = classifyError(bodyError, current.cause, g.activity)
	fenceError, isFenceError := errors.AsType[*Error](err)
	if isFenceError {
		fenceError.CanRetry = !isBlocking
	}
	return err
}
