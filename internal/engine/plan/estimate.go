package plan

import (
	"math"
	"slices"
	"time"

	"github.com/pgland/pgland/model"
)

const (
	// fenceOverhead is the time of an empty fence: its locks, the verdict and the commit.
	fenceOverhead = 5 * time.Millisecond
	// validationOverhead is the time to analyse the early steps and wait for the change feed.
	validationOverhead = 10 * time.Millisecond
	// roundOverhead is the time that a fence waits for the change feed before it advances views.
	roundOverhead = 4 * time.Millisecond
	// unverifiedMargin multiplies the hazard and the cost of a schedule that needs verification,
	// so that an error of the estimates causes none.
	unverifiedMargin = 1.3
	// earlyPenalty is added to the relative cost of a schedule whose steps all end before
	// the fence, for conflicts that have not been seen yet.
	earlyPenalty = 0.2
	// Each overrun multiplies the estimated time of a fence by overrunFactor, up to maxSlowdown.
	overrunFactor = 1.4
	maxSlowdown   = 4.0
	// maxHazard keeps the chance above 0, and maxExpectedDuration the time representable.
	maxHazard           = 500.0
	maxExpectedDuration = 1000 * time.Hour
)

// getFailureHazard returns the hazard of an operation that has failed failureCount
// times and never succeeded.
func getFailureHazard(failureCount int) float64 { return math.Log1p(float64(failureCount)) }

// getOverrunHazard models the spread of times by a fourth power: 6% of the fences with a
// usedShare of half of their deadline miss it.
func getOverrunHazard(usedShare float64) float64 { return math.Pow(usedShare, 4) }

// estimate sums the time and the risks of one schedule.
type estimate struct {
	*scheduler
	plan *Plan
	// remaining is the time from the part that is being visited to the commit.
	remaining time.Duration
	hazard    float64
}

func (e *estimate) addRisk(risk Risk) {
	e.hazard += risk.Hazard
	if risk.Hazard > e.plan.Risk.Hazard {
		e.plan.Risk = risk
	}
}

func (e *estimate) addRateRisk(kind RiskKind, stepIndex int, rate float64, window time.Duration) {
	e.addRisk(Risk{Kind: kind, StepIndex: stepIndex, Rate: rate, Window: window, Hazard: rate * window.Seconds()})
}

// evaluateSchedule completes candidate, and returns its cost in seconds.
func (s *scheduler) evaluateSchedule(candidate *Plan) float64 {
	e := &estimate{scheduler: s, plan: candidate}
	earlyRepair, fencedRepair := e.divideQueryRepairs()
	e.addFence(fencedRepair)
	e.remaining += earlyRepair
	candidate.Strategy = candidate.GetStrategyInPlace()
	if candidate.Strategy == model.StrategyOptimistic {
		e.remaining += e.getValidationDuration()
	}
	e.addPhase(PhaseWarm)
	e.addPhase(PhaseCold)
	candidate.LockDuration = e.remaining
	e.addPhase(PhasePrepare)
	candidate.TransactionDuration = e.remaining
	scanDuration := e.addReads()
	if !candidate.IsVerified {
		scanDuration += s.load.VerificationDuration
	}
	if e.remaining > s.load.TransactionTimeout {
		e.addRisk(Risk{Kind: RiskDuration, StepIndex: e.findSlowestStep(), Window: e.remaining, Hazard: math.Inf(1)})
	}
	tryCount := math.Exp(min(e.hazard, maxHazard))
	if slices.ContainsFunc(candidate.Steps, Placement.IsEarly) {
		// Failures where successes were expected show that the hazard is too low. The sum
		// also corrects a hazard of 0.
		failureCount := float64(s.load.EarlyFailureCount)
		tryCount = math.Exp(min(e.hazard*(1+math.Log1p(failureCount/tryCount)), maxHazard)) + failureCount
	}
	candidate.Chance = 1 / tryCount
	expectedSeconds := scanDuration.Seconds() + tryCount*e.remaining.Seconds() + (tryCount-1)*retryDelay.Seconds()
	candidate.ExpectedDuration = time.Duration(min(expectedSeconds, maxExpectedDuration.Seconds()) * float64(time.Second))
	// A scan harms no customer, and a fence beyond its budget stops all of them.
	const scanWeight, fenceWeight = 0.1, 10
	excess := max(candidate.FenceDuration-fenceOverhead-s.load.getStepBudget(), 0)
	penalty := 1 + earlyPenalty*e.getExposure()
	if !candidate.IsVerified {
		tryCount = math.Pow(tryCount, unverifiedMargin)
		penalty *= unverifiedMargin
	}
	return scanWeight*(scanDuration.Seconds()+(tryCount-1)*retryDelay.Seconds()) + penalty*tryCount*(e.remaining+fenceWeight*excess).Seconds()
}

// getValidationDuration returns the time from the last early part to the fence.
func (e *estimate) getValidationDuration() time.Duration {
	if slices.ContainsFunc(e.plan.Steps, func(placement Placement) bool { return placement.UsesView && placement.First == PhaseFence }) {
		return max(validationOverhead, e.load.CatchUpDuration)
	}
	return validationOverhead
}

// getExposure is 0 if every step is fenced, and 1 if none has a part or a live key in the fence.
func (e *estimate) getExposure() float64 {
	exposure := 0.0
	for index, placement := range e.plan.Steps {
		anchor := &e.load.Steps[index].Anchor
		switch {
		case placement.Last != PhaseFence:
			exposure++
		case placement.IsDivided():
			exposure += 0.25 + 0.5*anchor.getRateFrom(e.plan.FenceLevel+1)/max(anchor.getRateFrom(0), 1)
		}
	}
	return exposure / float64(len(e.plan.Steps))
}

// getStepBudget returns the time that steps normally take in a fence.
func (l *Load) getStepBudget() time.Duration { return l.FenceTimeout / 3 }

// divideQueryRepairs returns the time that the queries' views need for the change's own
// writes before and inside the fence, in proportion to the statements' time in each.
func (e *estimate) divideQueryRepairs() (early, fenced time.Duration) {
	var total, statements, fencedStatements time.Duration
	for index, placement := range e.plan.Steps {
		step := e.steps[index]
		if !step.IsQuery {
			statements += e.getWholeDuration(index)
			fencedStatements += min(e.getFencedDuration(index, placement, e.plan.FenceLevel), e.getWholeDuration(index))
		} else if placement.UsesView {
			total += max(step.KeyedDuration-step.FixedDuration, 0)
		}
	}
	fenced = time.Duration(float64(total) * float64(fencedStatements) / float64(max(statements, 1)))
	return total - fenced, fenced
}

func (e *estimate) addFence(repairDuration time.Duration) {
	const inherentOverrunFactor = 4 // A peak of load during the rehearsal explains less.
	risk := Risk{Kind: RiskFence, Rate: e.load.CommitRate, Window: fenceOverhead + repairDuration}
	var longest time.Duration
	for index, placement := range e.plan.Steps {
		duration := e.getFencedDuration(index, placement, e.plan.FenceLevel)
		risk.Window += duration
		if duration > longest {
			longest = duration
			risk.StepIndex = index
			risk.IsInherent = e.steps[index].NeedsFence && duration > inherentOverrunFactor*e.load.FenceTimeout
		}
	}
	if slices.ContainsFunc(e.plan.Steps, func(placement Placement) bool { return placement.UsesView }) {
		risk.Window += roundOverhead
	}
	slowdown := min(math.Pow(overrunFactor, float64(e.load.OverrunCount)), maxSlowdown)
	usedShare := slowdown * risk.Window.Seconds() / e.load.FenceTimeout.Seconds()
	// A late fence fails only if a customer wants to commit meanwhile.
	risk.Hazard = min(getOverrunHazard(usedShare), max(e.load.CommitRate*slowdown*risk.Window.Seconds(), usedShare))
	if !e.load.IsUncontended || e.plan.GetStrategyInPlace() != model.StrategyDirect {
		e.addRisk(risk)
	}
	e.remaining = time.Duration(slowdown * float64(risk.Window))
	e.plan.FenceDuration = risk.Window
}

// addPhase visits the parts of phase from the last to the first.
func (e *estimate) addPhase(phase Phase) {
	for _, index := range slices.Backward(e.plan.Order) {
		placement := e.plan.Steps[index]
		first, last := e.findLevels(index, phase)
		if first > last {
			continue
		}
		step := e.steps[index]
		load := &e.load.Steps[index]
		duration := e.getPartDuration(index, first, last)
		rate := 0.0
		if step.LocksAnchor {
			rate = load.Anchor.getRate(first, last)
		}
		if phase == placement.First {
			duration = max(e.getWholeDuration(index)-e.getPartDuration(index, 0, first-1), duration)
			rate += load.Other.getRateFrom(0)
		}
		excess := getMeanExcess(e.remaining, duration, e.load.WaitLimit)
		e.remaining += duration
		// A row for which a customer waits at once has the deadline of a fence.
		lateHazard := min(rate*e.load.WaitLimit.Seconds(), 1) * min(getOverrunHazard(e.remaining.Seconds()/e.load.FenceTimeout.Seconds()), 1)
		e.addRisk(Risk{Kind: RiskWaiter, StepIndex: index, Rate: rate, Window: e.remaining, Hazard: max(rate*excess.Seconds(), lateHazard)})
		if placement.UsesView {
			e.addRateRisk(RiskConflict, index, load.Changes.getRate(first, last), e.remaining)
		}
	}
}

func (e *estimate) getWholeDuration(index int) time.Duration {
	if e.plan.Steps[index].UsesView {
		return e.steps[index].KeyedDuration
	}
	return e.steps[index].Duration
}

// findLevels returns the range of levels that the step at index runs in phase. first
// exceeds last if there is none.
func (e *estimate) findLevels(index int, phase Phase) (first, last Level) {
	first = LevelCold + 1
	for level := range LevelCold + 1 {
		if e.plan.GetPhase(index, level) == phase {
			first = min(first, level)
			last = level
		}
	}
	return first, last
}

// getMeanExcess returns the mean of max(0, hold - limit) for rows that are locked at
// an even pace during duration, and held for remaining after that.
func getMeanExcess(remaining, duration, limit time.Duration) time.Duration {
	longest := max(remaining+duration-limit, 0)
	if longest >= duration {
		return longest - duration/2
	}
	return time.Duration(float64(longest) / 2 * float64(longest) / float64(duration))
}

// addReads adds the risks of validations and views, and returns the time of the views' scans.
func (e *estimate) addReads() time.Duration {
	var scanDuration time.Duration
	for index, placement := range e.plan.Steps {
		load := &e.load.Steps[index]
		if placement.UsesView {
			scanDuration += e.steps[index].ScanDuration
			e.addRisk(Risk{Kind: RiskRepair, StepIndex: index, Hazard: getFailureHazard(load.RepairFailureCount)})
		}
		if placement.IsEarly() {
			e.addRateRisk(RiskConflict, index, *e.plan.SelectConflictRate(index, load), e.remaining)
		}
	}
	return scanDuration
}

func (e *estimate) findSlowestStep() int {
	slowest := 0
	for index := range e.steps {
		if e.getWholeDuration(index) > e.getWholeDuration(slowest) {
			slowest = index
		}
	}
	return slowest
}
