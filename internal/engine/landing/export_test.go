package landing

import (
	"time"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/model"
)

// WaitForSessionResets returns when every released session is idle or closed.
func (l *Lander) WaitForSessionResets() { l.sessions.resets.Wait() }

// ForcePlan replaces the estimates of later attempts by decisions that seed determines.
func (l *Landing) ForcePlan(seed uint64) {
	l.forcedPlan = &failpoint.ForcedPlan{Strategy: string(model.StrategyOptimistic), Seed: seed}
}

// GetPlan returns the plan of the last attempt.
func (l *Landing) GetPlan() plan.Plan { return l.plan }

// HasView reports whether the planner may use a view for the step at stepIndex.
func (l *Landing) HasView(stepIndex int) bool { return l.steps[stepIndex].CanRepair }

// SetRetryPeriod sets how long a transaction starts new tries.
func (l *Lander) SetRetryPeriod(period time.Duration) { l.retryPeriod = period }

// SetSkipsVerification lets later landings commit schedules that no branch has verified.
func (l *Lander) SetSkipsVerification(skipsVerification bool) {
	l.skipsVerification = skipsVerification
}

// SetConflictRate sets the commits per second that change what the step at stepIndex reads.
func (l *Landing) SetConflictRate(stepIndex int, rate float64) {
	l.load.Steps[stepIndex].ConflictRate = rate
}

// WithColdQueues returns a Forecast that, if isEnabled, looks for an update queue whatever the traffic is.
func (f Forecast) WithColdQueues(isEnabled bool) Forecast {
	f.queuesColdTables = isEnabled
	return f
}

// NewQueuedLanding returns the Landing of l's proposal with an update queue.
func (l *Landing) NewQueuedLanding() *Landing { return l.newQueuedLanding() }

// SetPrefersBarrier replaces the result of ObserveGate.
func (l *Lander) SetPrefersBarrier(isPreferred bool) { l.gate.prefersBarrier.Store(isPreferred) }

// PrefersBarrier returns the result of ObserveGate.
func (l *Lander) PrefersBarrier() bool { return l.gate.prefersBarrier.Load() }
