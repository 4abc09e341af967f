package differential

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/testing/differential/grammartest"
	"github.com/pgland/pgland/model"
)

// operatorNames has the operators of package relational, as the server reports them.
var operatorNames = []string{
	"scan", "filter", "filter subquery", "filter subquery EXISTS", "project", "join INNER", "join LEFT", "join FULL", "join LATERAL",
	"aggregate", "totals", "window", "sort", "top", "stored aggregate", "stored opaque", "valueIndex",
	"setOperation UNION", "setOperation UNION ALL", "setOperation INTERSECT", "setOperation EXCEPT",
}

// findKeptViewSeed returns a PlanSeed from seed on with which the first and the last step of a
// case use the views that the rehearsal scanned, so that every commit has to be repaired.
func findKeptViewSeed(seed uint64) uint64 {
	for ; ; seed++ {
		forced := failpoint.ForcedPlan{Seed: seed + 1} // See subject.runCase.
		usesView := func(index int) bool {
			return forced.DrawBoolean("slow step", index) && forced.DrawBoolean("view", index)
		}
		if usesView(0) && usesView(2) && forced.DrawBoolean("scan on branch") && forced.DrawBoolean("keep views") {
			return seed
		}
	}
}

func TestCommitsReachEveryOperatorOfAView(t *testing.T) {
	t.Parallel()
	scenario := grammartest.GenerateOperatorScenario(*firstSeed)
	for index, generated := range scenario.Cases {
		scenario.Cases[index].PlanSeed = findKeptViewSeed(generated.PlanSeed)
	}
	worker := startRunner(t, "report_operators=on")
	result := worker.runScenario(scenario, model.StrategyOptimistic)
	if result.difference != nil {
		t.Fatal(result.difference.kind, "\n", result.formatReproduction())
	}
	require.Empty(t, result.removalErrors)
	for _, current := range result.steps {
		require.Len(t, current.record.Statements, 2, current.name)
		assert.Equal(t, model.StateLanded, current.record.proposal.State, current.name)
		for _, attempt := range current.record.proposal.Attempts {
			assert.NotContains(t, attempt.Detail, "could not run key by key", current.name)
		}
	}
	for _, name := range operatorNames {
		_, isReached := worker.subject.controller.reachedNames.Load("operator_" + name)
		assert.True(t, isReached, "no commit reached the operator %q", name)
	}
}
