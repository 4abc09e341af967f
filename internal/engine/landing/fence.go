package landing

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/model"
)

// executeFence runs the fenced steps and commits. Without views it has two round trips.
func (a *attempt) executeFence(ctx context.Context) error {
	staged := a.request.Staged
	var locks []fence.RowLock
	closesGate := staged != nil && (a.request.VerifyInFence != nil || staged.NeedsGate())
	if staged == nil {
		locks, closesGate = a.planLocks(a.listFencedLocks(), a.getStrategy() != model.StrategyDirect)
	}
	isExclusive := closesGate || staged != nil
	batch := &pgx.Batch{}
	err := a.waitForReplication(ctx)
	if err == nil {
		err = a.applySplitCommitDefect(ctx)
	}
	if err != nil {
		return err
	}
	a.transaction.QueueNotificationLimit(batch)
	a.queueVerdictPreparation(batch)
	a.request.Evidence.Footprint.QueueUntrackedWatch(batch, a.transaction.Secret)
	err = a.guard.StartFence(ctx, batch, fence.Fence{IsExclusive: isExclusive, IsCharged: isCharged(locks, isExclusive), IsRelaxed: a.isRelaxed()})
	if err != nil {
		return err
	}
	a.isFenced = true
	failpoint.Inject("landing_before_fence")
	if !failpoint.IsEnabled("defect_no_fence") {
		err = a.queueTableLocks(ctx, batch)
		if err != nil {
			return err
		}
		a.queueLocks(batch, locks, closesGate)
	}
	a.recordBarrierInputs()
	a.queueUnarmedWrites(batch)
	if a.getStrategy() == model.StrategyOptimistic {
		a.transaction.QueueFenceCheck(batch)
	}
	getMarkedContext := a.queueMarker(ctx, batch)
	a.guard.QueueActivity(batch, "executing inside the fence")
	if staged != nil {
		err = a.runStagedRepair(ctx, batch)
	} else {
		err = a.executor.runFencedParts(ctx, batch, fenceHooks{
			waitForFeed: sync.OnceValue(func() error { return a.limitFeedWait(getMarkedContext(), a.syncFeed) }),
			getPresent:  sync.OnceValues(func() (position, error) { return a.observer.takeSnapshot(ctx) }),
		})
	}
	if err != nil {
		return err
	}
	failpoint.Inject("landing_inside_fence")
	err = a.limitFeedWait(getMarkedContext(), a.validateReads)
	if err == nil {
		err = a.verifyOutcome(ctx)
	}
	if err == nil {
		err = a.verifyRemainingCounts(ctx)
	}
	if err != nil {
		return err
	}
	return a.commit(ctx)
}

// waitForReplication lets the standbys receive the WAL that the attempt has written so far.
func (a *attempt) waitForReplication(ctx context.Context) error {
	if a.lander.Load == nil {
		return nil
	}
	ctx, stop := a.guard.WithInterrupt(ctx)
	defer stop()
	return a.lander.Load.WaitForReplication(ctx)
}

// isRelaxed reports whether only a customer's wait ends the fence. The normal deadline is
// not needed for quiet rows, a machine can be too slow for it, and it would end the
// session of a try that can be repeated.
func (a *attempt) isRelaxed() bool {
	return a.hasRelaxedLocks() || a.getStrategy() != model.StrategyDirect
}

func (a *attempt) hasRelaxedLocks() bool {
	return a.IsUncontended() || a.plan.FenceDuration > a.load.FenceTimeout || a.load.OverrunCount > 1
}

// queueMarker has another session write a marker for the change feed as soon as
// the gate is closed. The function waits for the context for seals inside the fence.
func (a *attempt) queueMarker(ctx context.Context, batch *pgx.Batch) func() context.Context {
	if a.getStrategy() != model.StrategyOptimistic && a.request.VerifyInFence == nil && a.barrier == nil {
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

// validateReads runs the validations that need the change feed. The gate or the barrier is
// closed, so the feed's present is the state at the commit.
func (a *attempt) validateReads(ctx context.Context) error {
	a.guard.SetActivity("waiting for the change feed")
	err := a.sealEarlyReads(ctx)
	if err == nil && a.early.analysis != nil {
		err = a.verifyEarlyQueries()
	}
	if err == nil {
		err = a.sealBarrierReads(ctx)
	}
	if err == nil {
		err = a.verifyUnarmedWrites(ctx)
	}
	if err == nil && a.request.VerifyInFence != nil {
		err = a.request.VerifyInFence(ctx)
	}
	if err == nil && a.request.VerifyBeforeCommit != nil {
		err = a.request.VerifyBeforeCommit(ctx, a.session.GetConnection())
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
	// The majority can have been lost since the admission. The fence's deadline bounds the time from here to the commit.
	if a.lander.Load != nil {
		if err := a.lander.Load.CheckReplication(); err != nil {
			return err
		}
	}
	batch := &pgx.Batch{}
	if a.request.Staged != nil {
		a.guard.QueueCommitStart(batch)
	} else {
		a.transaction.QueueNotificationLimit(batch)
	}
	// A cursor WITH HOLD would run the proposal's code during COMMIT.
	batch.Queue(`CLOSE ALL`)
	a.queueFileLockUpgrades(batch)
	if err := a.queueVerdict(batch, a.guard.GetFenceStart()); err != nil {
		return err
	}
	if a.request.Staged != nil {
		a.request.Staged.QueueSwap(batch, a.transaction)
	} else {
		a.transaction.QueueLateWriteCheck(batch)
	}
	a.guard.QueueCommit(batch)
	return a.transaction.Send(ctx, batch)
}
