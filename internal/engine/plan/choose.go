package plan

import (
	"math"
	"slices"
	"time"

	"github.com/pgland/pgland/model"
)

const (
	// minShadowRowCount excludes a small change whose rehearsal was slow by chance.
	minShadowRowCount = 100
	// maxAlternativeDuration is the expected time up to which many tries in place are
	// better than a long wait for readers to let a swap happen.
	maxAlternativeDuration = 30 * time.Second
	// shadowAttemptDuration is the part of Shadow.Duration that each attempt repeats.
	shadowAttemptDuration = 500 * time.Millisecond
	// failedTryDuration includes the wait for the next fence's budget.
	failedTryDuration = time.Second
	// maxVerificationDelay limits the failed tries that precede a long verification.
	maxVerificationDelay = 40 * time.Second
)

// Choose returns the plan with the least expected cost. If no plan can succeed, the
// result has a Chance near 0, and its Risk says why.
func Choose(evidence Evidence, load Load) Plan {
	best := chooseWorkspace(evidence, load)
	// Failures can follow from a peak of the machine's load, so tries are repeated until they have cost as much as a verification.
	failureCount := load.OverrunCount + load.EarlyFailureCount
	for _, step := range load.Steps {
		failureCount += step.RepairFailureCount
	}
	retryTimeout := min(load.VerificationDuration, maxVerificationDelay)
	isRetryCheaper := failureCount > 0 && max(time.Duration(failureCount)*failedTryDuration, minRetryTimeout) < retryTimeout
	if best.IsVerified || best.Strategy == model.StrategyShadow || !isRetryCheaper {
		return best
	}
	load.CanVerify = false
	verified := chooseSchedule(&evidence, &load)
	if verified.GetRetryTimeout(retryTimeout) == retryTimeout {
		return verified
	}
	return best
}

func chooseWorkspace(evidence Evidence, load Load) Plan {
	best := chooseSchedule(&evidence, &load)
	if evidence.Shadow == nil {
		return best
	}
	shadow := best
	shadow.Strategy = model.StrategyShadow
	shadow.HasAlternative = best.Risk.Kind != RiskDuration && (best.Chance >= 0.5 || best.ExpectedDuration <= maxAlternativeDuration)
	stagingCount := math.Exp(min(load.ShadowConflictRate*evidence.Shadow.Duration.Seconds(), maxHazard))
	shadow.Chance = 1 / (stagingCount + float64(load.ShadowFailureCount))
	if load.IsStaged {
		stagingCount--
	}
	retryDuration := max(time.Duration(load.ShadowFailureCount)*shadowAttemptDuration, load.ShadowRetryDuration)
	seconds := stagingCount*evidence.Shadow.Duration.Seconds() + retryDuration.Seconds()
	shadow.ExpectedDuration = time.Duration(min(seconds, maxExpectedDuration.Seconds()) * float64(time.Second))
	if prefersShadow(evidence.Shadow, &load, &shadow, &best) {
		return shadow
	}
	return best
}

func prefersShadow(evidence *Shadow, load *Load, shadow, inPlace *Plan) bool {
	switch {
	case inPlace.Risk.Kind == RiskDuration:
		return true
	// The cost of such a copy to customers is out of proportion to the change.
	case evidence.WrittenRowCount < minShadowRowCount && evidence.Duration > maxAlternativeDuration:
		return false
	case load.ReportedStrategy == model.StrategyShadow && shadow.Chance > 0.5 && inPlace.Chance < 0.5:
		return true
	case load.ReportedStrategy == model.StrategyOptimistic && !load.IsStaged && load.SpentDuration < 2*evidence.MinDuration && inPlace.ExpectedDuration <= maxAlternativeDuration:
		return false
	case inPlace.ExpectedDuration < evidence.MinDuration:
		return false
	case inPlace.Chance < 0.5 && shadow.ExpectedDuration < inPlace.ExpectedDuration:
		return true
	}
	// A scan does not count, because staging repeats it.
	return evidence.WrittenRowCount >= minShadowRowCount && evidence.IsCheaper(shadow.ExpectedDuration, inPlace.TransactionDuration)
}

// IsCheaper compares shadow tables that take shadowDuration with one transaction in place.
// That slows frequently written rows, so its time beyond s.MinDuration counts twice.
func (s *Shadow) IsCheaper(shadowDuration, transactionDuration time.Duration) bool {
	return transactionDuration >= s.MinDuration && shadowDuration < 2*(s.SetupDuration+transactionDuration-s.MinDuration)
}

// NeedsRowAges is false if the plan is direct, whatever load.Steps has.
func NeedsRowAges(evidence Evidence, load Load) bool {
	var total time.Duration
	for _, step := range evidence.Steps {
		total += step.Duration
	}
	if load.IsUncontended && total <= 2*load.FenceTimeout {
		return false
	}
	return load.OverrunCount > 1 || total > load.getStepBudget()
}

func chooseSchedule(evidence *Evidence, load *Load) Plan {
	s := newScheduler(evidence.Steps, load)
	best := Plan{Schedule: newDirectSchedule(len(s.steps)), IsVerified: true, FenceLevel: -1, WarmLevel: -1}
	leastCost := s.evaluateSchedule(&best)
	if !NeedsRowAges(*evidence, *load) {
		return best
	}
	// Customers would pay for every try of a fence that is far too long.
	if best.FenceDuration > 2*load.FenceTimeout {
		leastCost = math.Inf(1)
	}
	schedulers := s.listVariations()
	verified := slices.DeleteFunc(slices.Clone(evidence.Verified), func(schedule Schedule) bool { return !schedule.isAllowed(evidence.Steps) })
	for _, fenceLevel := range s.listFenceLevels() {
		var schedules []Schedule
		for _, current := range schedulers {
			schedules = current.appendSchedules(schedules, fenceLevel)
		}
		for _, schedule := range append(schedules, verified...) {
			candidate := Plan{Schedule: schedule, IsVerified: evidence.isVerified(schedule), FenceLevel: fenceLevel, WarmLevel: max(s.warmLevel, fenceLevel)}
			cost := s.evaluateSchedule(&candidate)
			if cost < leastCost && (candidate.IsVerified || load.CanVerify) {
				best = candidate
				leastCost = cost
			}
		}
	}
	return best
}

// listVariations returns s, a scheduler that avoids views so that the fence has no round
// to wait for, and one that needs no verification.
func (s *scheduler) listVariations() []*scheduler {
	withFewViews := *s
	withFewViews.usesView = nil
	for index, step := range s.steps {
		withFewViews.usesView = append(withFewViews.usesView, s.usesView[index] && (!step.HasAnchor || s.load.Steps[index].PartConflictRate > 0))
	}
	sequential := newScheduler(listSequentialSteps(s.steps), s.load)
	if slices.Equal(s.usesView, withFewViews.usesView) {
		return []*scheduler{s, sequential}
	}
	return []*scheduler{s, &withFewViews, sequential}
}

// appendSchedules appends those for fenceLevel that schedules lacks.
func (s *scheduler) appendSchedules(schedules []Schedule, fenceLevel Level) []Schedule {
	budget := s.load.getStepBudget()
	for _, chosen := range []variant{
		{budget: budget, fillsFence: true}, {budget: budget}, {budget: budget / 4, fillsFence: true},
		{budget: 3 * budget}, {budget: 3 * budget, fillsFence: true}, {budget: budget, keepsViews: true}, {},
	} {
		chosen.fenceLevel = fenceLevel
		built := s.buildSchedule(chosen)
		if !slices.ContainsFunc(schedules, built.equals) {
			schedules = append(schedules, built)
		}
	}
	return schedules
}

// listFenceLevels returns the values of Plan.FenceLevel that give different schedules,
// from the coldest.
func (s *scheduler) listFenceLevels() []Level {
	levels := []Level{LevelCold - 1}
	for level := LevelCold - 1; level >= 0; level-- {
		if slices.ContainsFunc(s.load.Steps, func(load StepLoad) bool { return load.Anchor.RowCounts[level]+load.Other.RowCounts[level] > 0 }) {
			levels = append(levels, level-1)
		}
	}
	return levels
}
