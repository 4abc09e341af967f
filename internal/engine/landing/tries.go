package landing

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/model"
)

const (
	// maxCatchUpRounds bounds the wait for a moment in which little is left to catch up.
	maxCatchUpRounds = 4
	// minFeedTimeoutFactor is the least timeout of a wait for the feed, in fence timeouts.
	minFeedTimeoutFactor = 8
	// defaultRetryPeriod is how long after its preparation a transaction starts new tries. An
	// open transaction keeps PostgreSQL from pruning frequently written rows.
	defaultRetryPeriod = 700 * time.Millisecond
)

// runTries prepares the transaction, and repeats the rest from a savepoint while
// customers interrupt it.
func (a *attempt) runTries(ctx context.Context) (err error) {
	defer func() { err = a.reviewRangeConflict(err) }()
	a.guard.SetActivity("preparing the change")
	defer a.early.close()
	startedAt := time.Now()
	err = a.redirectSequences(ctx)
	if err == nil {
		err = a.watchEarlyReads(ctx)
	}
	if err == nil {
		err = a.executor.runPreparation(ctx, func(inputs map[int]incremental.Changes) error { return a.observer.catchUp(ctx, inputs) })
	}
	if err == nil && a.early.analysis != nil {
		err = a.processEarlyRows(ctx, plan.PhasePrepare)
	}
	if err == nil {
		err = a.countCreatedRows(ctx)
	}
	if err != nil {
		return err
	}
	if a.canObserveSavepoints() {
		a.tryCount++
		return a.runTry(ctx)
	}
	preparedState := a.tryState
	checkpoint := a.transaction.Checkpoint()
	prepared := a.executor.progress
	retryPeriod := a.lander.retryPeriod
	if a.lander.Fences.HasHotRow() {
		// A hot row catches up only after the rollback, so a retry must save more time than it adds to the transaction.
		retryPeriod = min(retryPeriod, time.Since(startedAt))
	}
	deadline := time.Now().Add(retryPeriod)
	for {
		a.executor.progress = prepared.clone()
		a.tryState = preparedState
		a.reusedCounts = maps.Clone(a.reusedCounts)
		a.tryCount++
		err = a.guard.Try(ctx, a.runTry)
		contention := findRepeatableFailure(err, prepared)
		if contention == nil || time.Now().After(deadline) || !a.request.Evidence.Footprint.CanRetryFromSavepoint() || !a.hasSequenceBudget(ctx) {
			return err
		}
		// Only the end of the transaction shows whether a lock had a long holder.
		if contention.Kind != ContentionLock {
			a.recordFailedTry(contention, a)
		}
		next := plan.Choose(a.getPlanEvidence(), a.load)
		if a.forcedPlan == nil && next.Strategy == model.StrategyShadow {
			return err
		}
		a.transaction.Restore(checkpoint)
	}
}

// findRepeatableFailure returns the contention that err describes if another try from
// the prepared state can avoid it.
func findRepeatableFailure(err error, prepared progress) *ContentionError {
	interrupt, _ := errors.AsType[*fence.Error](err)
	if interrupt != nil && interrupt.CanRetry {
		return &ContentionError{Kind: ContentionKind(interrupt.Kind)}
	}
	contention, _ := errors.AsType[*ContentionError](err)
	if contention == nil || len(contention.stepConflicts) == 0 {
		return nil
	}
	for index, conflict := range contention.stepConflicts {
		if len(conflict.keys) == 0 || len(prepared.entries[index]) > 0 {
			return nil
		}
	}
	return contention
}

func (a *attempt) runTry(ctx context.Context) error {
	err := a.runEarlyParts(ctx)
	if err != nil {
		return err
	}
	failpoint.Inject("landing_after_early_steps")
	a.executor.tracker.mutex.Lock()
	defer a.executor.tracker.mutex.Unlock()
	// After short warm parts, catching up would hold their rows for longer than it saves the fence.
	if time.Since(a.warmLockedAt) > 2*a.lander.Fences.GetWaitLimit() {
		err = a.catchUp(ctx, a.sealEarlyReads)
	}
	if err == nil {
		err = a.executor.forkViews()
	}
	if err == nil && len(a.executor.ownWrites) > 0 {
		err = a.repeatUntilFast(ctx, func() error {
			return a.executor.advanceFencedViews(ctx, func() error { return a.limitFeedWait(ctx, a.syncFeed) })
		})
	}
	if err != nil {
		return err
	}
	startedAt := time.Now()
	if a.isLocking {
		a.earlyLockDuration = startedAt.Sub(a.lockedAt)
	}
	defer func() { a.fenceDuration = time.Since(startedAt) }()
	return a.executeFence(ctx)
}

// runEarlyParts runs the phases between the preparation and the fence.
func (a *attempt) runEarlyParts(ctx context.Context) (err error) {
	if a.early.analysis == nil {
		return a.countCreatedRows(ctx)
	}
	a.transaction.SetRecording(true)
	for _, phase := range []plan.Phase{plan.PhaseCold, plan.PhaseWarm} {
		// The parts take their keys and values from the views, and the warm rows must not
		// wait for the feed to decode the cold ones.
		if slices.ContainsFunc(a.plan.ListSteps(phase), func(index int) bool { return !a.steps[index].IsQuery }) {
			err = a.catchUpBeforePhase(ctx)
		}
		if err == nil {
			err = a.runPhase(ctx, phase)
		}
		// Customers can wait for the warm rows, so no scan follows that phase.
		if err == nil && phase == plan.PhaseCold {
			err = a.countCreatedRows(ctx)
		}
		if err != nil {
			return err
		}
	}
	return a.completeEarlyReads(ctx)
}

func (a *attempt) catchUpBeforePhase(ctx context.Context) error {
	if err := a.waitForReplication(ctx); err != nil {
		return err
	}
	a.executor.tracker.mutex.Lock()
	defer a.executor.tracker.mutex.Unlock()
	return a.catchUp(ctx, func(ctx context.Context) error { return a.lander.Index.WaitForFeed(ctx, a.early.since) })
}

func isStatementPart(part execution.Part) bool { return part.Step.Kind == execution.StepStatement }

// runPhase executes the parts of phase, and whatever else the fence would have to do for their rows.
func (a *attempt) runPhase(ctx context.Context, phase plan.Phase) error {
	a.guard.SetActivity("executing before the fence")
	parts, err := a.executor.listEarlyParts(phase, 0, len(a.steps))
	isEndOfChange := phase == plan.PhaseWarm && !a.executor.hasStep(isFencedStatement)
	if err != nil || (len(parts) == 0 && !isEndOfChange) {
		return err
	}
	a.addEarlyLocks(parts, phase)
	batch := &pgx.Batch{}
	if phase == plan.PhaseWarm && slices.ContainsFunc(parts, isStatementPart) {
		a.warmLockedAt = time.Now()
	}
	if !a.isLocking && slices.ContainsFunc(parts, isStatementPart) {
		a.isLocking = true
		a.lockedAt = time.Now()
		// Once tries fail, customers need not wait for one that cannot finish in time. An
		// overestimate would interrupt one that can, so only a third of the estimate counts, and
		// no more than an earlier try has needed.
		var expectedDuration time.Duration
		if a.load.EarlyFailureCount > 0 {
			expectedDuration = min(a.plan.LockDuration/3, cmp.Or(a.earlyLockDuration, a.plan.LockDuration))
		}
		err = a.guard.BeginLocking(ctx, batch, expectedDuration)
	}
	if err == nil {
		err = a.executor.sendParts(ctx, batch, parts, phase, isEndOfChange)
	}
	if err != nil {
		return err
	}
	return a.processEarlyRows(ctx, phase)
}

func (a *attempt) processEarlyRows(ctx context.Context, phase plan.Phase) error {
	if phase != plan.PhaseWarm || a.executor.hasStep(isFencedStatement) {
		err := a.checkDeferredConstraints(ctx, phase)
		if err != nil {
			return err
		}
	}
	// The verdict comes inside the fence, which then compares only its own rows.
	if err := a.transaction.GetOutcome().Overwrites.CompareRows(); err != nil {
		return err
	}
	if phase == plan.PhaseWarm && len(a.listPendingEffects())+a.transaction.CountUnstoredWrites() < maxSmallPartKeys {
		return nil // The verdict's round trip stores them sooner.
	}
	if a.request.Evidence.Footprint.CallsLastval || a.keepsOrder {
		return nil // The outbox's own sequence would change its result.
	}
	return a.insertEffects(ctx)
}

// catchUp repeats what the fence will do until that is fast, so that the fence has only
// the last milliseconds of the feed to process. The caller holds the tracker's mutex.
func (a *attempt) catchUp(ctx context.Context, waitForFeed func(context.Context) error) error {
	a.guard.SetActivity("catching up with the change feed")
	err := a.repeatUntilFast(ctx, func() error { return a.limitFeedWait(ctx, waitForFeed) })
	if err != nil {
		return err
	}
	return a.advanceViews(ctx)
}

// advanceViews brings the tracker to the present. The caller holds its mutex.
func (a *attempt) advanceViews(ctx context.Context) error {
	if !a.executor.hasStep(usesView) {
		return nil
	}
	err := a.repeatUntilFast(ctx, func() error { return a.observer.runRound(ctx, nil) })
	for index, duration := range a.observer.durations {
		if err == nil && duration > a.lander.Fences.Limits.FenceTimeout {
			err = &viewError{index, errSlowView}
		}
	}
	return err
}

// repeatUntilFast calls runRound until it is fast, or no longer gets faster.
func (a *attempt) repeatUntilFast(ctx context.Context, runRound func() error) error {
	ctx, stop := a.guard.WithInterrupt(ctx)
	defer stop()
	limits := a.lander.Fences.Limits
	previousDuration := limits.TransactionTimeout
	for range maxCatchUpRounds {
		startedAt := time.Now()
		err := cmp.Or(runRound(), ctx.Err())
		duration := time.Since(startedAt)
		if err != nil || duration < limits.GetStepBudget() || (duration < limits.FenceTimeout && duration > previousDuration*2/3) {
			return err
		}
		previousDuration = duration
	}
	return nil
}

func (a *attempt) syncFeed(ctx context.Context) error {
	return a.lander.Index.WaitForFeed(ctx, a.executor.tracker.position.since)
}

// limitFeedWait calls wait with a timeout. The open transaction slows busy rows, so it
// waits no longer than it has worked, and inside the fence no longer than the fence lasts.
func (a *attempt) limitFeedWait(ctx context.Context, wait func(context.Context) error) error {
	timeout := max(minFeedTimeoutFactor*a.lander.Fences.Limits.FenceTimeout, time.Since(a.startedAt))
	if a.isFenced {
		timeout = a.guard.GetFenceTimeout()
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ctx, stop := a.guard.WithInterrupt(ctx)
	defer stop()
	err := wait(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return &ContentionError{Kind: ContentionLock, Detail: "the change feed lags by more than " + timeout.Round(time.Millisecond).String()}
	}
	return err
}
