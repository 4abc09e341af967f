package differential

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/testing/differential/grammartest"
	"github.com/pgland/pgland/model"
)

var loopSeedCount = flag.Uint64("differential.loops", 1, "the number of seeds of TestStagedLoopsEqualPlainSQL and TestBatchLoopsAndFunctionsEqualPlainSQL")

func TestStagedLoopsEqualPlainSQL(t *testing.T) {
	t.Parallel()
	requireStagedScenarios(t, grammartest.GenerateLoopScenario)
}

func TestBatchLoopsAndFunctionsEqualPlainSQL(t *testing.T) {
	t.Parallel()
	requireStagedScenarios(t, grammartest.GenerateBatchScenario)
}

func requireStagedScenarios(t *testing.T, generateScenario func(seed uint64) grammartest.Scenario) {
	t.Helper()
	run := newTestRun(t, 0, []model.Strategy{model.StrategyShadow})
	worker := startRunner(t)
	for seed := *firstSeed; seed < *firstSeed+*loopSeedCount; seed++ {
		result := worker.runScenario(generateScenario(seed), model.StrategyShadow)
		run.countHistory(result)
		if result.difference != nil {
			t.Errorf("seed %d: %s\n%s", seed, result.difference.kind, result.formatReproduction())
		}
	}
	t.Log(run.formatCounts())
	assert.Positive(t, run.counts[fmt.Sprintf(interleavedCounter, model.StrategyShadow)])
}
