package fence

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

// drainTimeoutFactor limits each wait for the customers that a try has delayed, in fence timeouts.
const drainTimeoutFactor = 5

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
	_, err = g.connection.Exec(ctx, `SAVEPOINT pgland_try`)
	if err != nil {
		return err
	}
	g.hasTries = true
	firstLocking := g.firstLocking
	err = body(ctx)
	if err == nil || !g.isInTransaction() {
		return err
	}
	g.firstLocking = firstLocking
	return g.restoreSavepoint(ctx, err)
}

// WaitForNextTry does the waiting with which the next call of Try would begin, so that the caller can work between the two.
func (g *Guard) WaitForNextTry(ctx context.Context) error {
	finish, err := g.waitBeforeTry(ctx)
	if err == nil {
		finish()
	}
	return err
}

func (g *Guard) waitBeforeTry(ctx context.Context) (finish func(), err error) {
	if !g.needsBudget {
		return func() {}, nil
	}
	g.needsBudget = false
	ctx, cancel := g.WithInterrupt(ctx)
	defer cancel()
	// An open transaction slows frequently written rows, so it would keep their backlog from draining.
	timeout := drainTimeoutFactor * g.timeout
	ctx, cancelTimeout := context.WithTimeout(ctx, timeout)
	defer cancelTimeout()
	finish, err = g.runner.WaitForBudget(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, &Error{Kind: KindDeferred, Detail: fmt.Sprintf("customers needed more than %s to catch up after a try", timeout)}
	}
	return finish, err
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
		batch.Queue(`SELECT was_interrupted, is_blocking FROM pgland.end_try($1, $2)`, g.watchKey, min(drainTimeoutFactor*g.timeout, rollbackTimeout/2).Milliseconds()).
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
	g.runner.limiter.recordWait(current.customerWait)
	err = classifyError(bodyError, current.cause, g.activity)
	fenceError, isFenceError := errors.AsType[*Error](err)
	if isFenceError {
		fenceError.CanRetry = !isBlocking && fenceError.Kind != KindDeferred
	}
	return err
}
