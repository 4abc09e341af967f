package scheduler

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/landing"
	"github.com/pgland/pgland/internal/rehearsal"
	"github.com/pgland/pgland/internal/shadow"
	"github.com/pgland/pgland/internal/store"
	"github.com/pgland/pgland/model"
)

const (
	// minInPlaceFailures is the number of failed attempts before a fallback to shadow tables.
	minInPlaceFailures = 3
	// maxFallbackAttempts is the number of that fallback's attempts before a return.
	maxFallbackAttempts = 5
)

// predictStrategy returns the first attempt's strategy, or the refusal if none fits.
func (s *Scheduler) predictStrategy(rehearsed *rehearsal.Rehearsal) (model.Strategy, *model.Refusal) {
	if shadow.IsPreferred(&rehearsed.Evidence, s.Config.Shadow, s.Config.TransactionTimeout.Duration()) {
		return model.StrategyShadow, nil
	}
	strategy, refusal := landing.PredictStrategy(rehearsed.Program, &rehearsed.Evidence, s.Config.getLandingLimits())
	addShadowObstacle(refusal, &rehearsed.Evidence)
	return strategy, refusal
}

// addShadowObstacle tells the author why shadow tables were no way out. refusal may be nil.
func addShadowObstacle(refusal *model.Refusal, evidence *rehearsal.Evidence) {
	if refusal != nil && evidence.Shadow != nil && evidence.Shadow.Obstacle != nil {
		obstacle := evidence.Shadow.Obstacle
		refusal.Message += ". Shadow tables do not help: " + obstacle.Message
		refusal.Hint += " For shadow tables instead: " + obstacle.Hint
		refusal.Line = cmp.Or(obstacle.Line, refusal.Line)
	}
}

// strategySwitch makes one proposal's attempts in place or on shadow tables. It
// moves to shadow tables once failed attempts have cost as much time as those
// would, and back if they keep failing too. After an obstacle it stays in place.
type strategySwitch struct {
	job     *landingJob
	request landing.Request
	inPlace *landing.Landing
	// staged is nil unless shadow tables are in use.
	staged    *shadow.Landing
	hasStaged bool
	// isFallback is true if attempts in place came first.
	isFallback         bool
	stagedAttemptCount int
	// lostAttemptCount counts the failures that shadow tables could have avoided.
	// Their fence needs more locks, so a failure inside one is not among them.
	lostAttemptCount int
	// pinnedAttemptCount is the number of coming attempts that stay in place, because
	// customers have just changed a table that would restart the staging.
	pinnedAttemptCount int
}

// recordConflicts keeps the next attempts in place if attempt shows that staging would not finish.
func (s *strategySwitch) recordConflicts(attempt model.Attempt) {
	s.pinnedAttemptCount = max(s.pinnedAttemptCount-1, 0)
	if assessment := s.request.Evidence.Shadow; assessment != nil && slices.ContainsFunc(attempt.Conflicts, func(conflict model.Conflict) bool {
		return slices.Contains(assessment.UnlinkedTables, conflict.Table)
	}) {
		s.pinnedAttemptCount = minInPlaceFailures
	}
}

// mustStayInPlace is false for a proposal that only shadow tables can land.
func (s *strategySwitch) mustStayInPlace(transactionTimeout time.Duration) bool {
	return s.pinnedAttemptCount > 0 && execution.SumDurations(s.request.Evidence.Durations) <= transactionTimeout
}

// prepare does the work that precedes an attempt's admission. The result, which
// may be nil, belongs to a refusal.
func (s *strategySwitch) prepare(ctx context.Context, contendedFor time.Duration) (*model.Result, error) {
	config, evidence := s.job.Config, s.request.Evidence
	estimate, fits := shadow.EstimateDuration(evidence, config.Shadow)
	hasFailed := s.lostAttemptCount >= minInPlaceFailures && contendedFor >= min(estimate, config.ContentionTimeout.Duration()/2)
	if fits && !s.hasStaged && !s.mustStayInPlace(config.TransactionTimeout.Duration()) && (hasFailed || shadow.IsPreferred(evidence, config.Shadow, config.TransactionTimeout.Duration())) {
		if err := s.job.saveProgress(ctx, store.Update{State: model.StateLanding, Strategy: model.StrategyShadow}); err != nil {
			return nil, err
		}
		s.isFallback = !shadow.IsPreferred(evidence, config.Shadow, config.TransactionTimeout.Duration())
		s.hasStaged, s.staged = true, s.job.stager.NewLanding(s.request, func(progress string) {
			// A failure is harmless: the heartbeat detects a lost lease.
			_ = s.job.Store.Update(ctx, s.job.Lease, store.Update{Strategy: model.StrategyShadow, Progress: progress})
		})
	}
	if s.staged == nil {
		return nil, nil // There is no refusal.
	}
	startedAt := time.Now()
	result, err := s.staged.Prepare(ctx)
	refusal := s.returnToInPlace(ctx, err)
	if refusal == nil {
		return result, err
	}
	return nil, s.job.Store.Update(ctx, s.job.Lease, store.Update{Strategy: model.StrategyOptimistic, Attempts: []model.Attempt{{
		Stage: model.StageLanding, StartedAt: startedAt, DurationMilliseconds: model.ToMilliseconds(time.Since(startedAt)),
		Outcome: string(refusal.Reason), Detail: "strategy shadow: " + refusal.Message,
	}}})
}

// returnToInPlace ends the use of shadow tables if err is a refusal that need not
// apply in place, and returns that refusal.
func (s *strategySwitch) returnToInPlace(ctx context.Context, err error) *model.Refusal {
	refusal, isRefusal := errors.AsType[*model.Refusal](err)
	if !isRefusal || (refusal.Reason != model.ReasonUnsupported && refusal.Reason != model.ReasonContention) ||
		execution.SumDurations(s.request.Evidence.Durations) > s.job.Config.TransactionTimeout.Duration() {
		return nil
	}
	s.close(ctx)
	// The watch registry shares the original evidence with later claims of the proposal.
	evidence := *s.request.Evidence
	evidence.Shadow = &rehearsal.ShadowAssessment{Obstacle: refusal}
	s.request.Evidence = &evidence
	return refusal
}

func (s *strategySwitch) attempt(ctx context.Context) (landing.Outcome, error) {
	if s.staged == nil {
		outcome, err := s.inPlace.Attempt(ctx, s.job.unsavedAttempts...)
		if s.recordConflicts(outcome.Attempt); outcome.HasLostEarlySteps {
			s.lostAttemptCount++
		}
		return outcome, err
	}
	outcome, err := s.staged.Attempt(ctx)
	if _, isContention := errors.AsType[*landing.ContentionError](err); isContention && s.isFallback {
		if s.stagedAttemptCount++; s.stagedAttemptCount%maxFallbackAttempts == 0 {
			s.close(ctx)
			s.hasStaged, s.lostAttemptCount = false, 0
		}
	}
	if refusal := s.returnToInPlace(ctx, err); refusal != nil {
		outcome.Attempt.Detail += ": " + refusal.Message
		outcome.Strategy, err = model.StrategyOptimistic, &landing.ContentionError{Kind: landing.ContentionPlan, Detail: refusal.Message}
	}
	return outcome, err
}

func (s *strategySwitch) close(ctx context.Context) {
	if s.staged != nil {
		s.staged.Close(ctx)
		s.staged = nil
	}
}
