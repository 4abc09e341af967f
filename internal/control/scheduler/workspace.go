package scheduler

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/engine/shadow"
	"github.com/pgland/pgland/model"
)

// workspaces has the two places in which one proposal's attempts can write.
type workspaces struct {
	job     *landingJob
	request landing.Request
	// inPlace also holds the planner's estimates.
	inPlace *landing.Landing
	// staged is nil unless shadow tables are in use.
	staged *shadow.Landing
	plan   plan.Plan
	// slots is the kind of which the job holds one, or nil.
	slots *semaphore.Weighted
	// timeSliceEndsAt is zero until the first preparation with that slot has ended.
	timeSliceEndsAt time.Time
	hasYieldedSlot  bool
}

func (w *workspaces) getCurrent() landing.Workspace {
	if w.staged != nil {
		return w.staged
	}
	return w.inPlace
}

// choosePlan updates w.plan, and opens the workspace that it needs.
func (w *workspaces) choosePlan(ctx context.Context) (err error) {
	defer w.updateSlot(ctx)
	w.inPlace.SetStaged(w.staged != nil)
	w.inPlace, w.plan, err = w.inPlace.ChooseForm(ctx)
	if err != nil || (w.plan.Strategy == model.StrategyShadow) == (w.staged != nil) {
		return err
	}
	w.close(ctx)
	if w.plan.Strategy != model.StrategyShadow {
		return nil
	}
	staged := w.job.stager.NewLanding(w.request, func(progress string) {
		// A failure is harmless: the heartbeat detects a lost lease.
		_ = w.job.Store.Update(ctx, w.job.Lease, store.Update{Strategy: model.StrategyShadow, Progress: progress})
	})
	staged.HasAlternative = w.plan.HasAlternative
	staged.AreSessionsNeeded = func() bool { return w.job.connections.hasWaiter(w.job.connections.staged) }
	w.staged = staged
	w.job.connections.stagedCount.Add(1)
	return w.job.saveProgress(ctx, store.Update{State: model.StateLanding, Strategy: model.StrategyShadow})
}

// prepare does the work that precedes an attempt's admission. The result, which
// may be nil, belongs to a refusal.
func (w *workspaces) prepare(ctx context.Context) (*model.Result, error) {
	var err error
	if w.staged != nil {
		err = w.staged.ClaimTables(ctx, w.releaseSlot)
	}
	if err == nil {
		err = w.waitForSlot(ctx)
	}
	if err != nil {
		return nil, err
	}
	startedAt := time.Now()
	defer func() { w.startTimeSlice(time.Since(startedAt)) }()
	result, err := w.prepareUnlessSuspended(ctx)
	if errors.Is(err, shadow.ErrSessionsReleased) {
		w.releaseSlot()
		w.hasYieldedSlot = true
		return w.prepare(ctx)
	}
	if errors.Is(err, errSuspended) {
		err = w.job.waitForResume(ctx, w)
		if err != nil {
			return nil, err
		}
		return w.prepare(ctx)
	}
	if w.staged != nil {
		w.job.contention.ContendedDuration += w.staged.TakeStalledDuration()
		w.job.saveContention(ctx)
	}
	restriction := w.ruleOutShadow(ctx, err)
	if restriction == nil {
		return result, err
	}
	err = w.job.saveProgress(ctx, store.Update{Strategy: model.StrategyOptimistic, Attempts: []model.Attempt{{
		Stage: model.StageLanding, StartedAt: startedAt, DurationMilliseconds: model.ToMilliseconds(time.Since(startedAt)),
		Outcome: string(restriction.Reason), Detail: "strategy shadow: " + restriction.Message,
	}}})
	if err == nil {
		err = w.choosePlan(ctx)
	}
	if err == nil {
		err = w.waitForSlot(ctx)
	}
	if err != nil {
		return nil, err
	}
	return w.inPlace.Prepare(ctx)
}

// ruleOutShadow ends the use of shadow tables if err is a refusal that need not
// apply in place, and returns that refusal.
func (w *workspaces) ruleOutShadow(ctx context.Context, err error) *model.Refusal {
	refusal, isRefusal := errors.AsType[*model.Refusal](err)
	if w.staged == nil || !isRefusal || (refusal.Reason != model.ReasonUnsupported && refusal.Reason != model.ReasonContention) ||
		w.plan.Risk.Kind == plan.RiskDuration || w.staged.ForbidsLandingInPlace() {
		return nil
	}
	w.close(ctx)
	w.inPlace.RuleOutShadow(refusal)
	return refusal
}

func (w *workspaces) attempt(ctx context.Context) (landing.Outcome, error) {
	var outcome landing.Outcome
	err := panics.Call(func() (err error) {
		outcome, err = w.getCurrent().Attempt(ctx, w.job.unsavedAttempts...)
		return err
	})
	if recovered := panics.Find(err); recovered != nil {
		outcome.Attempt = model.Attempt{Stage: model.StageLanding, StartedAt: time.Now(), Outcome: string(model.ReasonInternalError)}
		return outcome, w.job.reportPanic(w.job.Job, recovered)
	}
	_, isContention := errors.AsType[*landing.ContentionError](err)
	if isContention && w.staged != nil {
		w.inPlace.RecordShadowFailure()
	}
	restriction := w.ruleOutShadow(ctx, err)
	if restriction != nil {
		outcome.Attempt.Detail += ": " + restriction.Message
		outcome.Strategy = model.StrategyOptimistic
		err = &landing.ContentionError{Kind: landing.ContentionPlan, Detail: restriction.Message}
	}
	return outcome, err
}

func (w *workspaces) close(ctx context.Context) {
	defer w.releaseSlot()
	w.getCurrent().Close(ctx)
	if w.staged != nil {
		w.job.connections.stagedCount.Add(-1)
	}
	w.staged = nil
}
