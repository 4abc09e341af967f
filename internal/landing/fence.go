package landing

import (
	"context"
	"errors"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/changefeed"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/failpoint"
	"github.com/pgland/pgland/internal/fence"
)

// executeFence runs the fenced steps and commits, in two round trips.
func (a *attempt) executeFence(ctx context.Context) error {
	locks, closesGate := a.planLocks()
	isExclusive := closesGate || a.plan.isStaged
	batch := &pgx.Batch{}
	a.queueSplitCommitDefect(batch)
	a.queueVerdictPreparation(batch)
	err := a.guard.StartFence(ctx, batch, fence.Fence{IsExclusive: isExclusive, IsCharged: isCharged(locks, isExclusive), IsRelaxed: a.isRelaxed()})
	if err != nil {
		return err
	}
	a.isFenced = true
	failpoint.Inject("landing_before_fence")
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
	a.guard.QueueActivity(batch, "executing inside the fence")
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
	return a.commit(ctx)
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

// isRelaxed reports whether the fence gets a longer deadline. The normal one is not
// needed for quiet rows, and a machine can be too slow for it.
func (a *attempt) isRelaxed() bool { return a.isUncontended || a.overrunCount >= maxStrictOverruns }

// queueMarker has another session write a marker for the change feed as soon as
// the gate is closed. The function waits for the context for seals inside the fence.
func (a *attempt) queueMarker(ctx context.Context, batch *pgx.Batch) func() context.Context {
	if a.early == nil && a.request.VerifyInFence == nil {
		return func() context.Context { return ctx }
	}
	key, marked := execution.NewWatchKey(), make(chan context.Context, 1)
	batch.Queue(`SELECT pg_catalog.pg_advisory_xact_lock($1)`, key)
	go func() {
		marked <- changefeed.WriteMarkerWhenLocked(ctx, a.lander.Pool, key, a.lander.Fences.GetWaitLimit())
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
	a.guard.SetActivity("waiting for the change feed")
	ctx, cancel := context.WithTimeout(ctx, a.guard.GetFenceTimeout())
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

func (a *attempt) commit(ctx context.Context) error {
	a.guard.SetActivity("committing")
	if len(execution.ChunkEffects(a.listPendingEffects())) > len(a.result.Effects) {
		if err := a.insertEffects(ctx); err != nil {
			return err
		}
	}
	batch := &pgx.Batch{}
	// A cursor WITH HOLD would run the proposal's code during COMMIT.
	batch.Queue(`CLOSE ALL`)
	if err := a.queueVerdict(batch, a.guard.GetFenceStart()); err != nil {
		return err
	}
	if a.plan.isStaged {
		a.request.Staged.QueueSwap(batch, a.transaction)
	}
	a.guard.QueueCommit(batch)
	return a.transaction.Send(ctx, batch)
}
