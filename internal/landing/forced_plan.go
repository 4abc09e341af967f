package landing

import (
	"github.com/pgland/pgland/internal/failpoint"
	"github.com/pgland/pgland/internal/plan"
	"github.com/pgland/pgland/model"
)

// maxForcedFailures is the number of failed tries after which every step moves into the
// fence, as it would for a proposal as small as those of the tests.
const maxForcedFailures = 8

// useForcedPlan sets l.plan from a test's decisions instead of measurements.
func (l *Landing) useForcedPlan(forced *failpoint.ForcedPlan) {
	evidence := plan.Evidence{Steps: listPlanSteps(l.steps)}
	views := l.getTracker()
	views.mutex.Lock()
	l.heat = newHeatMap(l.steps, l.program.Catalog, l.updatedKeys, views.views)
	views.mutex.Unlock()
	l.heat.assignLevels(func(key string) plan.Level {
		switch {
		case forced.DrawBoolean("cold row", key):
			return plan.LevelCold
		case forced.DrawBoolean("busy row", key):
			return 0
		}
		return 1
	})
	l.needsBranch = forced.DrawBoolean("scan on branch")
	choices := make([]plan.Choice, len(l.steps))
	for index := range choices {
		isSlow := uint64(index) == forced.Seed%uint64(len(choices)) || forced.DrawBoolean("slow step", index)
		if model.Strategy(forced.Strategy) != model.StrategyDirect && isSlow && l.load.EarlyFailureCount < maxForcedFailures {
			usesView := evidence.Steps[index].CanRepair && (forced.DrawBoolean("view", index) || forced.DrawBoolean("long search", index))
			choices[index] = plan.Choice{UsesView: usesView, IsLive: forced.DrawBoolean("live step", index), IsEarly: !usesView || forced.DrawBoolean("many rows", index)}
		}
	}
	l.plan = plan.Build(evidence, choices)
	if model.Strategy(forced.Strategy) == model.StrategyShadow && l.request.Shadow != nil {
		l.plan.Strategy = model.StrategyShadow
	}
}
