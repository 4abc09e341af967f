package plan

import (
	"math"
	"slices"
	"time"

	"github.com/pgland/pgland/model"
)

// Phase is a period of the landing's transaction.
type Phase int

// The phases, in order.
const (
	// PhasePrepare locks no existing row, and is kept when a try is rolled back.
	PhasePrepare Phase = iota
	// PhaseCold writes the rows that customers write least.
	PhaseCold
	// PhaseWarm writes the other rows that do not fit in the fence.
	PhaseWarm
	// PhaseFence runs while no customer can commit.
	PhaseFence
)

// Placement says when and how one step runs.
type Placement struct {
	// First is less than Last if the step is divided.
	First Phase `json:"first"`
	Last  Phase `json:"last"`
	// UsesView means that the step is restricted to the keys that a view maintains.
	UsesView bool `json:"uses_view,omitempty"`
}

// IsEarly reports whether the step starts before the fence.
func (p Placement) IsEarly() bool { return p.First != PhaseFence }

// IsDivided reports whether the step runs in parts.
func (p Placement) IsDivided() bool { return p.First != p.Last }

// RiskKind names a way in which a try fails.
type RiskKind string

// The kinds of [Risk].
const (
	// RiskWaiter means that a customer waits for a row that the step has locked.
	RiskWaiter RiskKind = "waiter"
	// RiskConflict means that a commit changes what the step has read.
	RiskConflict RiskKind = "conflict"
	// RiskRepair means that the step's view cannot keep up.
	RiskRepair RiskKind = "repair"
	// RiskFence means that the fence, in which the step is the slowest, runs out of time.
	RiskFence RiskKind = "fence"
	// RiskDuration means that the transaction, in which the step is the slowest,
	// exceeds Load.TransactionTimeout.
	RiskDuration RiskKind = "duration"
)

// Risk is one term of the sum in the chance of a try.
type Risk struct {
	Kind      RiskKind
	StepIndex int
	// Rate is the number of harmful commits per second, and Window the time from the step to the commit.
	Rate   float64
	Window time.Duration
	// Hazard is the term itself: the try survives it with probability exp(-Hazard).
	Hazard float64
	// IsInherent is true for a RiskFence whose step must run whole in the fence, and takes several times FenceTimeout.
	IsInherent bool
}

// Plan is the result of [Choose].
type Plan struct {
	Strategy model.Strategy
	// Schedule is the best one in place, also with the shadow strategy.
	Schedule
	// IsVerified means that the schedule may commit: it executes the sequence of the file
	// as written, or that of a schedule in Evidence.Verified.
	IsVerified bool
	// FenceLevel and WarmLevel are the coldest levels that a divided step runs in
	// PhaseFence and in PhaseWarm. Each can be -1.
	FenceLevel Level
	WarmLevel  Level
	// TransactionDuration is the time of the first try in place, with its preparation.
	TransactionDuration time.Duration
	// LockDuration is the time from PhaseCold to the commit, and FenceDuration its last part.
	LockDuration  time.Duration
	FenceDuration time.Duration
	// Chance is the probability that one try succeeds.
	Chance float64
	// ExpectedDuration is the mean time to the commit, with scans and failed tries.
	ExpectedDuration time.Duration
	// Risk is the greatest risk of the schedule in Steps.
	Risk Risk
	// HasAlternative is true if the strategy is shadow, and the schedule in Steps would probably succeed too.
	HasAlternative bool
}

// GetPhase returns the phase in which the step at stepIndex runs for a key of level.
func (p *Plan) GetPhase(stepIndex int, level Level) Phase {
	placement := p.Steps[stepIndex]
	switch {
	case level <= p.FenceLevel:
		return placement.Last
	case level <= p.WarmLevel:
		return max(min(PhaseWarm, placement.Last), placement.First)
	}
	return placement.First
}

// GetStrategyInPlace returns the strategy of p.Steps.
func (p *Plan) GetStrategyInPlace() model.Strategy {
	if slices.ContainsFunc(p.Steps, func(placement Placement) bool { return placement.IsEarly() || placement.UsesView }) {
		return model.StrategyOptimistic
	}
	return model.StrategyDirect
}

// SelectConflictRate returns the field of load that applies to the step at stepIndex.
func (p *Plan) SelectConflictRate(stepIndex int, load *StepLoad) *float64 {
	placement := p.Steps[stepIndex]
	switch {
	case placement.UsesView:
		return &load.ViewConflictRate
	case placement.Last == PhaseFence && load.Anchor.countRows(0, p.FenceLevel) > 0:
		return &load.PartConflictRate
	}
	return &load.ConflictRate
}

// minRetryTimeout gives even a hopeless plan a few tries, in case its estimates are wrong.
const minRetryTimeout = 3 * time.Second

// retryDelay is about the time that customers get to recover from a failed try.
const retryDelay = 300 * time.Millisecond

// GetRetryTimeout returns for how long tries should fail before the proposal is refused.
// It is less than contentionTimeout if the plan is unlikely to succeed within that time.
func (p *Plan) GetRetryTimeout(contentionTimeout time.Duration) time.Duration {
	tryInterval := (p.TransactionDuration + retryDelay).Seconds()
	// The time of a fence depends on the machine's load, which passes.
	if p.Strategy == model.StrategyShadow || p.Risk.Kind == RiskFence && !p.Risk.IsInherent || tryInterval/p.Chance < 2*contentionTimeout.Seconds() {
		return contentionTimeout
	}
	// The square root is the chance if every rate is half of its estimate.
	if tryInterval/math.Sqrt(p.Chance) < contentionTimeout.Seconds()/4 {
		return contentionTimeout / 4
	}
	return min(minRetryTimeout, contentionTimeout)
}
