package scheduler

import (
	"context"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/landing"
	"github.com/pgland/pgland/internal/plan"
	"github.com/pgland/pgland/internal/rehearsal"
	"github.com/pgland/pgland/internal/shadow"
	"github.com/pgland/pgland/model"
)

// predictPlan returns the plan for the report, and a refusal if no plan fits. session is
// connected to the rehearsal's branch.
func (s *Scheduler) predictPlan(ctx context.Context, session *execution.Session, rehearsed *rehearsal.Rehearsal) (*model.Plan, *model.Refusal, error) {
	forecast := landing.Forecast{Limits: s.Config.getLandingLimits(), Clock: &s.clock, Primary: s.Pool, Shadow: s.describeShadow(&rehearsed.Evidence)}
	return forecast.PredictPlan(ctx, session.GetConnection(), rehearsed)
}

// describeShadow returns nil unless shadow tables fit the rehearsed proposal.
func (s *Scheduler) describeShadow(evidence *rehearsal.Evidence) *plan.Shadow {
	duration, fits := shadow.EstimateDuration(evidence, s.Config.Shadow)
	if !fits {
		return nil
	}
	return &plan.Shadow{Duration: duration, MinDuration: s.Config.Shadow.MinDuration.Duration(), WrittenRowCount: evidence.Shadow.WrittenRowCount}
}
