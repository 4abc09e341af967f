package plan

import "slices"

// Schedule says when and how each step runs.
type Schedule struct {
	// Steps follows Evidence.Steps.
	Steps []Placement `json:"steps"`
	// Order lists the indexes of all steps in their order within PhaseCold and PhaseWarm.
	// The other phases keep the order of the file.
	Order []int `json:"order"`
}

// operation is an element of a schedule's sequence: a step, and the form of its SQL.
type operation struct {
	stepIndex      int
	isDivided      bool
	usesEarlyView  bool
	usesFencedView bool
}

// deferredTriggers is the operation that ends the change.
var deferredTriggers = operation{stepIndex: -1}

func newDirectSchedule(stepCount int) Schedule {
	direct := Schedule{Steps: slices.Repeat([]Placement{{First: PhaseFence, Last: PhaseFence}}, stepCount)}
	direct.Order = direct.ListSteps(PhaseFence)
	return direct
}

func (s *Schedule) equals(other Schedule) bool {
	return slices.Equal(s.Steps, other.Steps) && slices.Equal(s.Order, other.Order)
}

// ListSteps returns the indexes of the steps that can have a part in phase, in their order.
func (s *Schedule) ListSteps(phase Phase) (indexes []int) {
	for index := range s.Steps {
		if phase == PhaseCold || phase == PhaseWarm {
			index = s.Order[index]
		}
		if s.Steps[index].First <= phase && phase <= s.Steps[index].Last {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// FinishesBefore reports whether the last part of the step at index precedes the first part of that at laterIndex.
func (s *Schedule) FinishesBefore(index, laterIndex int) bool {
	phase := s.Steps[laterIndex].First
	if s.Steps[index].Last != phase {
		return s.Steps[index].Last < phase
	}
	if phase == PhaseCold || phase == PhaseWarm {
		return slices.Index(s.Order, index) < slices.Index(s.Order, laterIndex)
	}
	return index < laterIndex
}

// listOperations returns the sequence that s executes. Two schedules with equal sequences
// differ only in the timing of locks, and in which keys each part of a step has.
func (s *Schedule) listOperations(steps []Step) (sequence []operation) {
	endOfChange := 0
	for phase := range PhaseFence + 1 {
		for _, index := range s.ListSteps(phase) {
			placement := s.Steps[index]
			sequence = append(sequence, operation{
				stepIndex: index, isDivided: placement.IsDivided(),
				usesEarlyView: placement.UsesView && placement.IsEarly(), usesFencedView: placement.UsesView && !placement.IsEarly(),
			})
			if !steps[index].IsQuery || phase == PhasePrepare {
				endOfChange = len(sequence)
			}
		}
	}
	return slices.Compact(slices.Insert(sequence, endOfChange, deferredTriggers))
}

// isVerified reports whether schedule executes the sequence of the file, or of one of e.Verified.
func (e *Evidence) isVerified(schedule Schedule) bool {
	sequence := schedule.listOperations(e.Steps)
	hasSequence := func(other Schedule) bool { return slices.Equal(other.listOperations(e.Steps), sequence) }
	return hasSequence(newDirectSchedule(len(e.Steps))) || slices.ContainsFunc(e.Verified, hasSequence)
}

// listSequentialSteps returns a copy of steps that can run only as written and in the file's order.
func listSequentialSteps(steps []Step) []Step {
	steps = slices.Clone(steps)
	for index := range steps {
		step := &steps[index]
		step.CanRepair = false
		step.CanDivide = false
		if index > 0 {
			step.Predecessors = []int{index - 1}
		}
	}
	return steps
}

// isAllowed is false if steps have lost a form or gained a predecessor since s was built.
func (s *Schedule) isAllowed(steps []Step) bool {
	for index, placement := range s.Steps {
		step := steps[index]
		canDivide := step.CanDivide && (step.HasAnchor || step.IsQuery || placement.UsesView)
		isLate := func(earlier int) bool { return s.Steps[earlier].Last > placement.First }
		if (placement.UsesView && !step.CanRepair) || (placement.IsDivided() && !canDivide) || slices.ContainsFunc(step.Predecessors, isLate) {
			return false
		}
	}
	return true
}
