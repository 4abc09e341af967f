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
)

// Choose returns the plan with the least expected cost. If no plan can succeed, the
// result has a Chance near 0, and its Risk says why.
func Choose(evidence Evidence, load Load) Plan {
	best := chooseSchedule(newScheduler(&evidence, &load))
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
	seconds := stagingCount*evidence.Shadow.Duration.Seconds() + float64(load.ShadowFailureCount)*shadowAttemptDuration.Seconds()
	shadow.ExpectedDuration = time.Duration(min(seconds, maxExpectedDuration.Seconds()) * float64(time.Second))
	if prefersShadow(evidence.Shadow, &shadow, &best) {
		return shadow
	}
	return best
}

func prefersShadow(evidence *Shadow, shadow, inPlace *Plan) bool {
	switch {
	case inPlace.Risk.Kind == RiskDuration:
		return true
	case inPlace.ExpectedDuration < evidence.MinDuration:
		return false
	case inPlace.Chance < 0.5:
		return shadow.ExpectedDuration < inPlace.ExpectedDuration
	}
	// An open transaction slows frequently written rows, so its time counts twice. A
	// scan does not count, because staging repeats it.
	return evidence.WrittenRowCount >= minShadowRowCount && inPlace.TransactionDuration >= evidence.MinDuration &&
		shadow.ExpectedDuration < shadowAttemptDuration+2*inPlace.TransactionDuration
}

// NeedsHeat is false if the plan is direct, whatever load.Steps has.
func NeedsHeat(evidence Evidence, load Load) bool {
	var total time.Duration
	for _, step := range evidence.Steps {
		total += step.Duration
	}
	if load.IsUncontended && total <= 2*load.FenceTimeout {
		return false
	}
	return load.OverrunCount > 1 || total > load.getStepBudget()
}

func chooseSchedule(s *scheduler) Plan {
	best := Plan{Steps: slices.Repeat([]Placement{{First: PhaseFence, Last: PhaseFence}}, len(s.steps)), Order: s.order, FenceLevel: -1, WarmLevel: -1}
	leastCost := s.evaluateSchedule(&best)
	if !NeedsHeat(Evidence{Steps: s.steps}, *s.load) {
		return best
	}
	budget := s.load.getStepBudget()
	// Customers would pay for every try of a fence that is far too long.
	if best.FenceDuration > 2*s.load.FenceTimeout {
		leastCost = math.Inf(1)
	}
	for _, fenceLevel := range s.listFenceLevels() {
		for _, chosen := range []variant{
			{budget: budget, fillsFence: true}, {budget: budget}, {budget: budget / 4, fillsFence: true},
			{budget: 3 * budget}, {budget: 3 * budget, fillsFence: true}, {},
		} {
			chosen.fenceLevel = fenceLevel
			candidate := s.buildSchedule(chosen)
			cost := s.evaluateSchedule(&candidate)
			if cost < leastCost {
				best = candidate
				leastCost = cost
			}
		}
	}
	return best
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
