package bench

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/devcluster"
	"github.com/pgland/pgland/internal/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/pgtest"
	"github.com/pgland/pgland/internal/workload"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func getSmallScenario(t *testing.T, name string) Scenario {
	scenario, err := GetScenario(name)
	require.NoError(t, err)
	scenario.AccountCount, scenario.Rate, scenario.QuietDuration = workload.MinAccountCount, 600, time.Second
	return scenario
}

// Not parallel: every valid proposal must land within the real fence deadline.
func TestRunMeasuresAndChecksProposals(t *testing.T) {
	cluster := devclustertest.Up(t, devclustertest.NewOptions(t))
	scenario := getSmallScenario(t, "vacuum")
	scenario.Kinds = []string{"credit", "hot_relative", "hot_read", "overdraft", "write_skew"}
	scenario.ProposalCount, scenario.SubmitterCount, scenario.ComparesRetries = 16, 2, true

	// As in package test: the 50 ms of P5 need a primary that has CPU time. The report's target keeps them.
	report, err := Run(t.Context(), NewTarget(cluster), scenario, Options{WorkDirectory: pgtest.NewDirectory(t), MaxCustomerWait: time.Second})
	require.NoError(t, err)
	t.Log(report.FormatText(true))
	require.NoError(t, report.Err())
	assert.Empty(t, report.Misses)
	assert.Positive(t, report.Checker.Waits.SampleCount)
	assert.Regexp(t, `longest wait on a landing, upper bound in ms .* at most 50\.0`, report.FormatText(false))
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
	assert.True(t, slices.ContainsFunc(report.Timeline, func(sample Sample) bool {
		services := sample.Services
		return min(services.ServerMemoryBytes, services.BranchHostMemoryBytes, services.BranchHostFreeBytes) > 0
	}), "no sample has the services' figures")
}

func TestRunFromTemplateSurvivesItsFaults(t *testing.T) {
	t.Parallel()
	options, directory, template := devclustertest.NewOptions(t), pgtest.NewDirectory(t), filepath.Join(pgtest.NewDirectory(t), "template")
	require.NoError(t, PrepareCluster(t.Context(), directory, template, options.Executable, workload.DatasetOptions{AccountCount: workload.MinAccountCount + 2}))
	cluster, err := devcluster.Up(t.Context(), directory, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Destroy(context.Background())) })
	scenario := getSmallScenario(t, "soak")
	scenario.Kinds, scenario.ProposalCount, scenario.BurstCount = []string{"credit"}, 8, 0
	scenario.Duration, scenario.ServerKillDelay, scenario.FailoverDelay = 8*time.Second, time.Nanosecond, time.Millisecond

	report, err := Run(t.Context(), NewTarget(cluster), scenario, Options{SkipsChecker: true})
	require.NoError(t, err)
	require.NoError(t, report.Err())
	assert.EqualValues(t, workload.MinAccountCount+2, report.Scenario.AccountCount)
	assert.Len(t, report.Events, 2)
	assert.Equal(t, 8, report.Classes[workload.ClassSmall].LandedCount)
	assert.GreaterOrEqual(t, report.Busy.Load.DurationSeconds, 7.0)
}

func TestRunReportsItsFiguresAtTheDeadline(t *testing.T) {
	t.Parallel()
	options := devclustertest.NewOptions(t)
	options.NodeCount, options.ServerCount = 1, 1
	scenario := getSmallScenario(t, "smoke")
	scenario.Kinds, scenario.ProposalCount, scenario.SubmitterCount = []string{"credit"}, 10, 1
	scenario.ReviewDuration, scenario.Deadline = time.Hour, time.Second

	report, err := Run(t.Context(), NewTarget(devclustertest.Up(t, options)), scenario, Options{SkipsChecker: true})
	require.NoError(t, err)
	require.EqualError(t, report.Err(), "the run was stopped with 10 unfinished proposals")
	assert.Positive(t, report.Busy.Load.RowWriteCount)
	assert.Contains(t, report.FormatText(false), "10, which no share includes")
}

func TestRunMeasuresOverhead(t *testing.T) {
	t.Parallel()
	options := devclustertest.NewOptions(t)
	options.NodeCount, options.ServerCount, options.BranchHostCount = 1, 0, 0
	cluster := devclustertest.Up(t, options)

	report, err := Run(t.Context(), NewTarget(cluster), getSmallScenario(t, "idle-overhead"), Options{})
	require.NoError(t, err)
	require.Len(t, report.Overhead.Installed, overheadRoundCount)
	for _, figures := range report.Overhead.Installed {
		assert.Positive(t, figures.Database)
		assert.Zero(t, figures.Decoding, "no server is running")
	}
	leftovers, err := queryText(t.Context(), cluster.GetDatabaseURL(), "SELECT datname::text FROM pg_database WHERE starts_with(datname, 'bench_')")
	require.NoError(t, err)
	assert.Empty(t, leftovers)
}

func TestListRoleChangesIgnoresSamplesWithoutARole(t *testing.T) {
	t.Parallel()
	var samples []Sample
	for index, roles := range [][2]string{{"", ""}, {"a", "x"}, {"", ""}, {"a", "x"}, {"", "x"}, {"b", "x"}, {"b", "y"}} {
		samples = append(samples, Sample{Seconds: float64(index), Services: ServiceFigures{Leader: roles[0], Primary: roles[1]}})
	}
	assert.Equal(t, []Event{{"new leader b", 5}, {"new primary y", 6}}, listRoleChanges(samples))
}
