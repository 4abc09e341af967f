package bench

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/internal/testing/workload"
)

func TestScorecardFindsOneLostWriteOfTheHotRow(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	databaseURL := pgtest.NewDatabase(t).URL
	layout, err := workload.CreateDataset(ctx, databaseURL, workload.DatasetOptions{AccountCount: workload.MinAccountCount})
	require.NoError(t, err)
	generator, err := workload.NewGenerator(layout, workload.GeneratorOptions{Seed: 1, RunID: "test", Kinds: listHotRowKinds(), Markers: true, RecordsHotRowChanges: true})
	require.NoError(t, err)
	r := &scorecardRunner{runner: runner{target: Target{AppURL: databaseURL}}, report: &ScorecardReport{}}
	r.hotRow.initialBalance, err = r.readHotRowWithoutProposals(ctx)
	require.NoError(t, err)
	written := make(chan struct{})
	load, err := workload.StartLoad(ctx, workload.LoadOptions{DatabaseURL: databaseURL, Rate: 500, HotRowRate: 500, OnTransaction: func(transaction workload.Transaction) {
		r.hotRow.recordTransaction(transaction)
		select {
		case written <- struct{}{}:
		default:
		}
	}})
	require.NoError(t, err)
	defer load.Stop()

	// Every third proposal does not land.
	landedKinds := map[string]bool{}
	for index := 0; len(landedKinds) < len(listHotRowKinds()); index++ {
		proposal := generator.GenerateNext()[0]
		r.outcomes = append(r.outcomes, outcome{proposal: proposal})
		if index%3 == 0 {
			continue
		}
		<-written
		resume := load.PauseHotRow()
		_, err = queryText(ctx, databaseURL, "SELECT ''", proposal.FormatChange())
		resume()
		require.NoError(t, err)
		landedKinds[proposal.Kind] = true
	}
	defer load.PauseHotRow()()
	require.NoError(t, r.verifyHotRow(ctx))
	require.Empty(t, r.report.Failures)

	_, err = queryText(ctx, databaseURL, "UPDATE accounts SET balance = balance - 1 WHERE id = 1 RETURNING ''")
	require.NoError(t, err)
	require.NoError(t, r.verifyHotRow(ctx))
	assert.ErrorContains(t, r.report.Err(), "the hot row's balance has")
}
