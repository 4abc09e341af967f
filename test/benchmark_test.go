package test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/bench"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/internal/testing/workload"
)

// This test is not parallel, because another cluster would add to its customers' latency.
func TestBenchmarkMeasuresAndChecksProposals(t *testing.T) {
	cluster := devclustertest.Up(t, devclustertest.NewOptions(t))
	scenario, err := bench.GetScenario("vacuum")
	require.NoError(t, err)
	scenario.AccountCount, scenario.Rate, scenario.QuietDuration = workload.MinAccountCount, 600, time.Second
	scenario.Kinds = []string{"credit", "hot_relative", "hot_read", "overdraft", "write_skew"}
	scenario.ProposalCount, scenario.SubmitterCount, scenario.ComparesRetries = 16, 2, true
	options := bench.Options{WorkDirectory: pgtest.NewDirectory(t), MaxCustomerWait: maxCustomerWait}

	report, err := bench.Run(t.Context(), bench.NewTarget(cluster), scenario, options)
	require.NoError(t, err)
	t.Log(report.FormatText(true))
	require.NoError(t, report.Err())
	assert.Empty(t, report.Misses)
	small := report.Classes[workload.ClassSmall]
	assert.Equal(t, small.Count, small.LandedCount)
	assert.Equal(t, report.Checker.LandedCount, small.LandedCount+report.ExactlyOneCount)
	assert.EqualValues(t, report.Checker.EffectCount, report.EffectLatency.GetCount())
	assert.Positive(t, small.Bare.GetCount())
	assert.Len(t, report.Baselines, 3)
	assert.Positive(t, report.Busy.Database.SampleCount)
	assert.Positive(t, report.Quiet.Database.VacuumCount+report.Busy.Database.VacuumCount)
	assert.Empty(t, report.Busy.Database.LastError)
	assert.EqualValues(t, report.Checker.LandedCount, report.Stages["landing: committed"].Duration.GetCount())
	assert.Positive(t, report.Busy.CPUCores["node1"])
	assert.Positive(t, report.Busy.Database.DatabaseBytes)
	assert.Positive(t, report.Busy.Database.WALDirectoryBytes)
	assert.True(t, slices.ContainsFunc(report.Timeline, func(sample bench.Sample) bool {
		services := sample.Services
		return min(services.ServerMemoryBytes, services.BranchHostMemoryBytes, services.BranchHostFreeBytes) > 0
	}), "no sample has the services' figures")
}
