package plan

import (
	"slices"
	"time"
)

const (
	// repairOverhead is the time that a fence needs to find one view's affected keys.
	repairOverhead = 1500 * time.Microsecond
	// maxToleratedHazard is the risk of conflicts above which a fast step uses its view.
	maxToleratedHazard = 0.05
	// rowOverhead is the time to lock, list and log one row.
	rowOverhead = 10 * time.Microsecond
	// warmRowDivisor limits PhaseWarm to a fifth of the divided steps' rows.
	warmRowDivisor = 5
)

// variant selects one of the schedules that Choose compares.
type variant struct {
	// budget is the time that steps may take in the fence.
	budget     time.Duration
	fenceLevel Level
	// fillsFence puts a step in the fence even if it meets no traffic.
	fillsFence bool
	// keepsViews exceeds the budget for a step that can use its view only in the fence.
	keepsViews bool
}

// scheduler assigns steps to phases.
type scheduler struct {
	steps []Step
	load  *Load
	// usesView and isLive follow steps.
	usesView []bool
	// isLive is true for a step that meets any traffic, or depends on one that does.
	isLive    []bool
	order     []int
	warmLevel Level
}

func newScheduler(steps []Step, load *Load) *scheduler {
	s := &scheduler{steps: propagateNeedsFence(steps), load: load}
	for index, step := range steps {
		// Like a lock, a stale key needs a rollback to the try's savepoint.
		s.steps[index].LocksRows = step.LocksRows || (step.CanDivide && load.Steps[index].Changes.getRateFrom(0) > 0)
		s.usesView = append(s.usesView, s.prefersView(index))
	}
	s.isLive = s.markBusySteps(LevelCold - 1)
	s.order = orderSteps(s.steps, func(index int) bool { return s.isLive[index] })
	s.warmLevel = s.findWarmLevel()
	return s
}

// propagateNeedsFence returns a copy of steps in which each step has the NeedsFence of its predecessors.
func propagateNeedsFence(steps []Step) []Step {
	steps = slices.Clone(steps)
	needsFence := func(index int) bool { return steps[index].NeedsFence }
	for index, step := range steps {
		steps[index].NeedsFence = step.NeedsFence || slices.ContainsFunc(step.Predecessors, needsFence) || slices.ContainsFunc(step.AlignedPredecessors, needsFence)
	}
	return steps
}

// prefersView reports whether the view of the step at index saves time, and has
// failed no more than the step would as written.
func (s *scheduler) prefersView(index int) bool {
	step := s.steps[index]
	load := &s.load.Steps[index]
	if !step.CanRepair {
		return false
	}
	conflictHazard := load.ConflictRate * (step.Duration + validationOverhead).Seconds()
	if load.RepairFailureCount > 0 {
		return getFailureHazard(load.RepairFailureCount) <= conflictHazard
	}
	// A slow step need not fail once to show a conflict that its rehearsal suggests.
	return conflictHazard > maxToleratedHazard || (conflictHazard > 0 && step.Duration > s.load.getStepBudget()) ||
		step.KeyedDuration*5/4+repairOverhead < step.Duration
}

// markBusySteps returns, for each step, whether it or a step on which it depends meets
// traffic as frequent as that of a row of level.
func (s *scheduler) markBusySteps(level Level) []bool {
	isBusy := make([]bool, len(s.steps))
	if level < 0 {
		return isBusy
	}
	isBusyAt := func(index int) bool { return isBusy[index] }
	for index, step := range s.steps {
		load := &s.load.Steps[index]
		isBusy[index] = load.Anchor.countRows(0, level)+load.Other.countRows(0, level) > 0 ||
			load.ConflictRate*level.getMaxAge().Seconds() >= 1 ||
			slices.ContainsFunc(step.Predecessors, isBusyAt) || slices.ContainsFunc(step.AlignedPredecessors, isBusyAt)
	}
	return isBusy
}

func (s *scheduler) findWarmLevel() Level {
	var total AgeHistogram
	for index, step := range s.steps {
		if !step.CanDivide {
			continue
		}
		for level, rowCount := range s.load.Steps[index].Anchor.RowCounts {
			total.RowCounts[level] += rowCount
		}
	}
	level := LevelCold - 1
	for level >= 0 && total.countRows(0, level)*warmRowDivisor > total.countRows(0, LevelCold) {
		level--
	}
	return level
}

// getPartDuration returns the time of the step at index for its keys with a level from
// first to last, without the search for them.
func (s *scheduler) getPartDuration(index int, first, last Level) time.Duration {
	step := s.steps[index]
	anchor := &s.load.Steps[index].Anchor
	rowCount := anchor.countRows(first, last)
	if rowCount == 0 {
		return 0
	}
	variableDuration := max(min(step.KeyedDuration, step.Duration)-step.FixedDuration, 0)
	return time.Duration(rowCount)*rowOverhead + step.FixedDuration + variableDuration*time.Duration(rowCount)/time.Duration(anchor.countRows(0, LevelCold))
}

// getFencedDuration returns the time that the step at index takes in the fence.
func (s *scheduler) getFencedDuration(index int, placement Placement, fenceLevel Level) time.Duration {
	step := s.steps[index]
	switch {
	case placement.Last != PhaseFence:
		return 0
	case step.IsQuery && placement.IsDivided():
		return repairOverhead
	case step.IsQuery && placement.UsesView:
		return step.FixedDuration + repairOverhead
	case placement.IsDivided() && placement.UsesView:
		return s.getPartDuration(index, 0, fenceLevel) + repairOverhead
	case placement.IsDivided():
		return s.getPartDuration(index, 0, fenceLevel)
	case placement.UsesView:
		return step.KeyedDuration + repairOverhead
	}
	return step.Duration
}

// buildSchedule puts each step as late as the fence's budget allows.
func (s *scheduler) buildSchedule(chosen variant) Schedule {
	isBusy := s.markBusySteps(chosen.fenceLevel)
	placements := placeSteps(s.steps, func(index int, limit Placement) Placement {
		placement := s.placeStep(index, limit, chosen, isBusy[index])
		chosen.budget -= s.getFencedDuration(index, placement, chosen.fenceLevel)
		return placement
	})
	return Schedule{Steps: placements, Order: s.order}
}

// Choice replaces the estimates for one step in [Build].
type Choice struct{ IsEarly, IsLive, UsesView bool }

// NewSamplePlan returns a plan without estimates. It runs level 0 in the fence, and level 1 just before.
func NewSamplePlan(schedule Schedule) Plan {
	return Plan{Schedule: schedule, FenceLevel: 0, WarmLevel: 1, Chance: 1}
}

// Build returns the sample plan that follows choices as far as the invariants allow, and
// divides every early step that it can.
func Build(evidence Evidence, choices []Choice) Plan {
	result := NewSamplePlan(Schedule{})
	evidence.Steps = propagateNeedsFence(evidence.Steps)
	result.Steps = placeSteps(evidence.Steps, func(index int, limit Placement) Placement {
		step := &evidence.Steps[index]
		usesView := choices[index].UsesView && step.CanRepair
		if step.NeedsFence || limit.First == PhaseFence && !choices[index].IsEarly {
			return Placement{First: PhaseFence, Last: PhaseFence, UsesView: usesView}
		}
		return step.placeEarly(limit, usesView, true)
	})
	result.Order = orderSteps(evidence.Steps, func(index int) bool { return choices[index].IsLive })
	result.IsVerified = evidence.isVerified(result.Schedule)
	result.Strategy = result.GetStrategyInPlace()
	return result
}

// orderSteps moves behind the other steps each one that is live or a query, or depends on such a step.
func orderSteps(steps []Step, isLive func(index int) bool) []int {
	var first, last []int
	isMoved := make([]bool, len(steps))
	isMovedAt := func(index int) bool { return isMoved[index] }
	for index, step := range steps {
		isMoved[index] = isLive(index) || step.IsQuery || slices.ContainsFunc(step.Predecessors, isMovedAt) || slices.ContainsFunc(step.AlignedPredecessors, isMovedAt)
		if isMoved[index] {
			last = append(last, index)
		} else {
			first = append(first, index)
		}
	}
	return append(first, last...)
}

// placeSteps calls place for the steps from the last to the first. limit has the latest
// first and last phase that the steps which depend on the step at index allow.
func placeSteps(steps []Step, place func(index int, limit Placement) Placement) []Placement {
	placements := make([]Placement, len(steps))
	limits := slices.Repeat([]Placement{{First: PhaseFence, Last: PhaseFence}}, len(steps))
	for index, step := range slices.Backward(steps) {
		placement := place(index, limits[index])
		placements[index] = placement
		for _, earlier := range step.Predecessors {
			limits[earlier].First = min(limits[earlier].First, placement.First)
			limits[earlier].Last = min(limits[earlier].Last, placement.First)
		}
		if step.IsQuery {
			placement.First = placement.Last
		}
		for _, earlier := range step.AlignedPredecessors {
			limits[earlier].First = min(limits[earlier].First, placement.First)
			limits[earlier].Last = min(limits[earlier].Last, placement.Last)
		}
	}
	movePreparationFirst(steps, placements)
	return placements
}

func (s *scheduler) placeStep(index int, limit Placement, chosen variant, isBusy bool) Placement {
	step := s.steps[index]
	fenced := Placement{First: PhaseFence, Last: PhaseFence, UsesView: s.usesView[index]}
	fenced.UsesView = s.getFencedDuration(index, fenced, chosen.fenceLevel) < step.Duration
	// Anywhere else, such a step would repeat its search on the primary.
	needsFence := fenced.UsesView && !step.CanRestrictEarly
	fencedDuration := s.getFencedDuration(index, fenced, chosen.fenceLevel)
	fits := fencedDuration <= chosen.budget || (needsFence && chosen.keepsViews)
	if step.NeedsFence || limit.First == PhaseFence && (chosen.fillsFence || isBusy || needsFence) && fits {
		return fenced
	}
	return step.placeEarly(limit, s.usesView[index], s.isLive[index])
}

// placeEarly places a step that does not run whole in the fence.
func (s *Step) placeEarly(limit Placement, usesView, isLive bool) Placement {
	early := Placement{First: PhaseCold, Last: PhaseCold, UsesView: usesView && s.CanRestrictEarly}
	switch {
	case s.IsQuery && s.CanDivide:
		return Placement{First: PhaseWarm, Last: limit.Last}
	case s.IsQuery:
		return Placement{First: PhaseWarm, Last: PhaseWarm}
	case s.CanDivide && (early.UsesView || (s.HasAnchor && isLive)):
		early.Last = limit.Last
	case isLive:
		early.First = min(limit.First, PhaseWarm)
		early.Last = early.First
	}
	return early
}

// movePreparationFirst moves to PhasePrepare each early step that locks no row and
// depends only on such steps.
func movePreparationFirst(steps []Step, placements []Placement) {
	for index, step := range steps {
		isUnprepared := func(earlier int) bool { return step.IsQuery || placements[earlier].Last != PhasePrepare }
		placement := &placements[index]
		if step.LocksRows || placement.First == PhaseFence ||
			slices.ContainsFunc(step.Predecessors, isUnprepared) || slices.ContainsFunc(step.AlignedPredecessors, isUnprepared) {
			continue
		}
		if !placement.IsDivided() {
			placement.Last = PhasePrepare
		}
		placement.First = PhasePrepare
	}
}
