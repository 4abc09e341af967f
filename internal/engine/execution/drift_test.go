package execution_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

func TestDriftLimitMatchesIntegerArithmetic(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		rehearsed := rapid.Int64Range(0, 2000).Draw(t, "rehearsed")
		percent := rapid.Int64Range(0, 150).Draw(t, "percent")
		allowance := rehearsed * percent / 100
		current := max(rehearsed+rapid.SampledFrom([]int64{-allowance - 1, -allowance, 0, allowance, allowance + 1}).Draw(t, "difference"), 0)
		countIndex := rapid.IntRange(0, 3).Draw(t, "countIndex")
		buildResult := func(count int64) (result model.Result) {
			var counts [4]int64
			if counts[countIndex] = count; count > 0 {
				result.Tables = []model.TableResult{{Table: "public.t", Inserted: counts[0], Updated: counts[1], Deleted: counts[2]}}
				result.Effects = []model.EffectResult{{Destination: "webhook", Count: counts[3]}}
			}
			return result
		}
		isAllowed := max(current-rehearsed, rehearsed-current) <= allowance && (current > 0) == (rehearsed > 0)
		err := execution.CheckDrift(buildResult(rehearsed), buildResult(current), proposal.Drift{Percent: float64(percent)})
		require.Equal(t, isAllowed, err == nil, err)
	})
}

func TestDriftMaxAllowsAnyCountUpToIt(t *testing.T) {
	t.Parallel()
	file, err := proposal.Parse([]byte("-- pgland:drift MAX 10\nDELETE FROM t"))
	require.NoError(t, err)
	rehearsed := model.Result{Tables: []model.TableResult{{Table: "public.t", Deleted: 3}}}
	for count := range int64(13) {
		for _, current := range []model.Result{
			{Tables: []model.TableResult{{Table: "public.t", Deleted: count}}},
			{Tables: []model.TableResult{{Table: "public.other", Inserted: count}}},
			{Effects: []model.EffectResult{{Destination: "webhook", Count: count}}},
		} {
			require.Equal(t, count <= 10, execution.CheckDrift(rehearsed, current, file.Drift) == nil, current)
		}
	}
	for _, argument := range []string{"max", "max 0", "max -1", "max 1.5", "max 10%"} {
		_, err := proposal.Parse([]byte("-- pgland:drift " + argument + "\nDELETE FROM t"))
		require.ErrorContains(t, err, "positive integer")
	}
}

func TestHugeDriftPercentageDoesNotOverflow(t *testing.T) {
	t.Parallel()
	rehearsed := model.Result{Tables: []model.TableResult{{Table: "public.t", Deleted: 3}}}
	current := model.Result{Tables: []model.TableResult{{Table: "public.t", Deleted: 3000}}}
	for _, percent := range []float64{1e21, 1e308} {
		require.NoError(t, execution.CheckDrift(rehearsed, current, proposal.Drift{Percent: percent}))
	}
}
