package differential

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/testing/differential/grammartest"
	"github.com/pgland/pgland/model"
)

var loopSeedCount = flag.Uint64("differential.loops", 1, "the number of seeds of TestStagedLoopsEqualPlainSQL")

func TestStagedLoopsEqualPlainSQL(t *testing.T) {
	t.Parallel()
	run := newTestRun(t, 0, []model.Strategy{model.StrategyShadow})
	worker := startRunner(t)
	for seed := *firstSeed; seed < *firstSeed+*loopSeedCount; seed++ {
		result := worker.runScenario(grammartest.GenerateLoopScenario(seed), model.StrategyShadow)
		run.countHistory(result)
		if result.difference != nil {
			t.Errorf("seed %d: %s\n%s", seed, result.difference.kind, result.formatReproduction())
		}
	}
	t.Log(run.formatCounts())
	assert.Positive(t, run.counts[fmt.Sprintf(interleavedCounter, model.StrategyShadow)])
}
