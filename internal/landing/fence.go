package landing

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/changefeed"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/failpoint"
)

// executeFence runs the fenced steps and commits, in two round trips.
func (a *attempt) executeFence(ctx context.Context) error {
	locks, closesGate := a.planLocks()
	isExclusive := closesGate || a.plan.isStaged
	turn, err := a.lander.fences.enter(ctx, isExclusive, isCharged(locks, isExclusive))
	if err != nil {
		return err
	}
	defer turn.leave()
	defer a.lander.ObserveFence()()
	defer a.rollback(ctx)
	a.isFenced = true
	failpoint.Inject("landing_before_fence")

	var startedAt time.Time
	batch := &pgx.Batch{}
	a.queueSplitCommitDefect(batch)
	a.session.watchdog.queueBeginLocking(batch)
	a.queueVerdictPreparation(batch)
	batch.Queue(`SELECT pgland.start_fence($1)`, applyDeadlineDefect(a.getFenceTimeout()).Milliseconds()).
		QueryRow(func(row pgx.Row) error { return row.Scan(&startedAt) })
	if !failpoint.IsEnabled("defect_no_fence") {
		// Rows come first: their holders may be about to commit, and could not
		// once the gate is closed.
		if a.plan.isStaged {
			a.queueLocks(batch, locks, false)
			a.queueTableLocks(batch)
			locks = nil
		}
		a.queueLocks(batch, locks, closesGate)
	}
	getMarkedContext := a.queueMarker(ctx, batch)
	if len(a.statements) > 0 || a.plan.hasSummary() {
		// Repaired statements need the feed's last changes before they run.
		if err := a.transaction.Send(ctx, batch); err != nil {
			return err
		}
		if err := a.validateReads(getMarkedContext()); err != nil {
			return err
		}
		if err := a.finishStatements(ctx); err != nil {
			return err
		}
		batch = &pgx.Batch{}
	}
	a.queueActivity(batch, "executing inside the fence", `SELECT`)
	a.queueFencedSteps(batch)
	if err := a.transaction.Send(ctx, batch); err != nil {
		return err
	}
	failpoint.Inject("landing_inside_fence")

	if err := a.verifyReaders(); err != nil {
		return err
	}
	if err := a.validateReads(getMarkedContext()); err != nil {
		return err
	}
	if err := a.finishRepairs(ctx); err != nil {
		return err
	}
	if err := a.verifyOutcome(); err != nil {
		return err
	}
	return a.commit(ctx, startedAt, turn)
}

func (a *attempt) queueFencedSteps(batch *pgx.Batch) {
	queueSteps := func() { a.transaction.QueueSteps(batch, a.plan.fenced) }
	switch {
	case a.plan.isStaged:
		a.request.Staged.QueueRepair(batch, queueSteps)
	case a.early != nil:
		a.queueFencedStepsWithKeys(batch)
	default:
		queueSteps()
	}
}

// getFenceTimeout returns the fence's deadline. The normal one is not needed for
// quiet rows, and a machine can be too slow for it. The watchdog still ends a
// fence for which anyone waits.
func (a *attempt) getFenceTimeout() time.Duration {
	if a.isUncontended || a.overrunCount >= maxStrictOverruns {
		return relaxedFenceFactor * a.lander.Limits.FenceTimeout
	}
	return a.lander.delay.shorten(a.lander.Limits.FenceTimeout)
}

// queueActivity queues a query of pgland's own, and names it for error messages.
func (a *attempt) queueActivity(batch *pgx.Batch, activity, sql string, arguments ...any) {
	batch.Queue(sql, arguments...).Query(func(pgx.Rows) error {
		a.activity = activity
		return nil
	})
}

// queueMarker has another session write a marker for the change feed as soon as
// the gate is closed. The function waits for the context for seals inside the fence.
func (a *attempt) queueMarker(ctx context.Context, batch *pgx.Batch) func() context.Context {
	if a.early == nil && a.request.VerifyInFence == nil {
		return func() context.Context { return ctx }
	}
	key, marked := execution.NewWatchKey(), make(chan context.Context, 1)
	batch.Queue(`SELECT pg_catalog.pg_advisory_xact_lock($1)`, key)
	go func() {
		marked <- changefeed.WriteMarkerWhenLocked(ctx, a.lander.Pool, key, a.lander.Limits.FenceTimeout)
	}()
	return sync.OnceValue(func() context.Context {
		select {
		case markedContext := <-marked:
			return markedContext
		case <-ctx.Done():
			return ctx
		}
	})
}

// validateReads runs the validations that need the change feed. The gate is
// closed, so the feed's present is the state at the commit.
func (a *attempt) validateReads(ctx context.Context) error {
	a.activity = "waiting for the change feed"
	ctx, cancel := context.WithTimeout(ctx, a.getFenceTimeout())
	defer cancel()
	var err error
	if a.early != nil {
		err = a.validateEarlySteps(ctx)
	}
	if err == nil && a.request.VerifyInFence != nil {
		err = a.request.VerifyInFence(ctx)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return &ContentionError{Kind: ContentionLock, Detail: "the change feed did not catch up inside the fence"}
	}
	return err
}

func (a *attempt) commit(ctx context.Context, fenceStartedAt time.Time, turn *fenceTurn) error {
	a.activity = "committing"
	if len(execution.ChunkEffects(a.listPendingEffects())) > len(a.result.Effects) {
		if err := a.insertEffects(ctx); err != nil {
			return err
		}
	}
	batch := &pgx.Batch{}
	// A cursor WITH HOLD would run the proposal's code during COMMIT.
	batch.Queue(`CLOSE ALL`)
	batch.Queue(`SET LOCAL synchronous_commit = off`)
	if err := a.queueVerdict(batch, fenceStartedAt); err != nil {
		return err
	}
	if a.plan.isStaged {
		a.request.Staged.QueueSwap(batch, a.transaction)
	}
	batch.Queue(`SELECT pg_catalog.clock_timestamp()`).QueryRow(func(row pgx.Row) error {
		var endedAt time.Time
		err := row.Scan(&endedAt)
		turn.measuredDuration = endedAt.Sub(fenceStartedAt)
		return err
	})
	batch.Queue(`COMMIT`)
	return a.transaction.Send(ctx, batch)
}
