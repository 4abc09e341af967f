package differential

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/testing/differential/grammartest"
	"github.com/pgland/pgland/model"
)

var inPlaceSeedCount = flag.Uint64("differential.in-place", 1, "the number of seeds of TestUnreportedEventsDuringALandingEqualPlainSQL")

// findPlanSeed returns the first PlanSeed from that of current on with which its steps are as SlowSteps, FastSteps and KeepsViews say.
func findPlanSeed(current grammartest.Case) uint64 {
	for seed := current.PlanSeed; ; seed++ {
		forced := failpoint.ForcedPlan{Seed: seed + 1} // See subject.runCase.
		isMatch := !current.KeepsViews || forced.DrawBoolean("scan on branch") && forced.DrawBoolean("keep views")
		for index, usesView := range current.SlowSteps {
			isMatch = isMatch && forced.DrawBoolean("slow step", index) && usesView == (forced.DrawBoolean("view", index) || forced.DrawBoolean("long search", index))
		}
		for _, index := range current.FastSteps {
			isMatch = isMatch && !forced.DrawBoolean("slow step", index) && forced.Seed%uint64(len(current.Statements)) != uint64(index)
		}
		if isMatch {
			return seed
		}
	}
}

func TestUnreportedEventsDuringALandingEqualPlainSQL(t *testing.T) {
	t.Parallel()
	run := newTestRun(t, 0, []model.Strategy{model.StrategyOptimistic})
	worker := startRunner(t)
	for seed := *firstSeed; seed < *firstSeed+*inPlaceSeedCount; seed++ {
		scenario := grammartest.GenerateInPlaceScenario(seed)
		for index, generated := range scenario.Cases {
			scenario.Cases[index].PlanSeed = findPlanSeed(generated)
		}
		result := worker.runScenario(scenario, model.StrategyOptimistic)
		run.countHistory(result)
		assert.Empty(t, result.removalErrors)
		if result.difference != nil {
			t.Errorf("seed %d, proposal %d: %s\n%s", seed, len(result.steps), result.difference.kind, result.formatReproduction())
		}
	}
	t.Log(run.formatCounts())
	assert.Positive(t, run.counts[fmt.Sprintf(interleavedCounter, model.StrategyOptimistic)])
}
