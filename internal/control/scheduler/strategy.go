package scheduler

import (
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/engine/shadow"
)

func (s *rehearser) newForecast(rehearsed *rehearsal.Rehearsal) landing.Forecast {
	return landing.Forecast{Limits: s.Config.getLandingLimits(), Clock: s.clock, Primary: retryingQuerier{s.Pool}, Shadow: s.describeShadow(&rehearsed.Evidence)}
}

// describeShadow returns nil unless shadow tables fit the rehearsed proposal.
func (s *rehearser) describeShadow(evidence *rehearsal.Evidence) *plan.Shadow {
	return shadow.EstimateLanding(evidence.Shadow, s.Config.Shadow)
}
