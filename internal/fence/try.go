package fence

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/clock"
)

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
	if !g.needsBudget {
		return func() {}, nil
	}
	g.needsBudget = false
	ctx, cancel := g.WithInterrupt(ctx)
	defer cancel()
	err = clock.Sleep(ctx, time.Until(g.nextTryAt))
	if err != nil {
		return nil, err
	}
	return g.runner.WaitForBudget(ctx)
}

// chargeInterrupt counts customers' waits against the budget, unless a charged fence has.
func (g *Guard) chargeInterrupt(current interrupt) {
	charge := current.getCharge()
	if charge > 0 && !g.needsBudget {
		g.runner.limiter.charge(time.Now(), charge)
		g.needsBudget = true
	}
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
	g.endFence()
	var current interrupt
	// A cancellation can fail end_try after the watchdog has seen it, and its repetition reports none.
	if wasInterrupted || g.watchdog.getInterruptContext().Err() != nil {
		current, err = g.watchdog.takeInterrupt(ctx)
		if err != nil {
			return err
		}
	}
	g.chargeInterrupt(current)
	// A customer that has waited can need another of the rows in the same statement.
	g.nextTryAt = time.Now().Add(current.customerWait)
	err = classifyError(bodyError, current.cause, g.activity)
	fenceError, isFenceError := errors.AsType[*Error](err)
	if isFenceError {
		fenceError.CanRetry = !isBlocking
	}
	return err
}
