package bench

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/internal/testing/workload"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func getSmallScenario(t *testing.T, name string) Scenario {
	scenario, err := GetScenario(name)
	require.NoError(t, err)
	scenario.AccountCount, scenario.Rate, scenario.QuietDuration = workload.MinAccountCount, 600, time.Second
	return scenario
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
