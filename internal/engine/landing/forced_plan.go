package landing

import (
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/model"
)

// maxForcedFailures is the number of failed tries after which every step moves into the
// fence, as it would for a proposal as small as those of the tests.
const maxForcedFailures = 8

// useForcedLoad replaces measurements by a test's decisions.
func (l *Landing) useForcedLoad() {
	l.ages = l.buildRowAgeMap()
	l.ages.assignLevels(func(key string) plan.Level {
		switch {
		case l.forcedPlan.DrawBoolean("cold row", key):
			return plan.LevelCold
		case l.forcedPlan.DrawBoolean("busy row", key):
			return 0
		}
		return 1
	})
	l.needsBranch = l.forcedPlan.DrawBoolean("scan on branch")
}

func (p *planner) buildForcedPlan() plan.Plan {
	forced := p.forcedPlan
	choices := make([]plan.Choice, len(p.steps))
	for index := range choices {
		isSlow := uint64(index) == forced.Seed%uint64(len(choices)) || forced.DrawBoolean("slow step", index)
		if model.Strategy(forced.Strategy) != model.StrategyDirect && isSlow && p.load.EarlyFailureCount < maxForcedFailures && p.load.CanVerify {
			usesView := p.steps[index].CanRepair && (forced.DrawBoolean("view", index) || forced.DrawBoolean("long search", index))
			choices[index] = plan.Choice{UsesView: usesView, IsLive: forced.DrawBoolean("live step", index), IsEarly: !usesView || forced.DrawBoolean("many rows", index)}
		}
	}
	built := plan.Build(p.getPlanEvidence(), choices)
	if model.Strategy(forced.Strategy) == model.StrategyShadow && p.shadow != nil {
		built.Strategy = model.StrategyShadow
	}
	return built
}
