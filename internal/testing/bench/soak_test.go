package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/workload"
)

func TestSoakAddsReportsExtraProposalsAndAPartition(t *testing.T) {
	t.Parallel()
	options := devclustertest.NewOptions(t)
	options.Partitionable = true
	target := NewTarget(devclustertest.Up(t, options))
	scenario := getSmallScenario(t, "soak")
	scenario.Kinds = []string{"credit"}
	scenario.ExtraKinds = []string{"hot_relative"}
	scenario.ProposalCount = 3
	scenario.BurstCount = 0
	scenario.Duration = 2 * time.Second
	scenario.PartitionDelay = time.Nanosecond
	scenario.RunsReports = true

	report, err := Run(t.Context(), target, scenario, Options{SkipsChecker: true})
	require.NoError(t, err)
	require.NoError(t, report.Err())
	require.Len(t, report.Events, 1)
	assert.Equal(t, "network partitioned", report.Events[0].Name)
	assert.Equal(t, 4, report.Classes[workload.ClassSmall].LandedCount)
	hasRunDDL, err := queryText(t.Context(), target.AppURL, "SELECT (relnatts > 1)::text FROM pg_class WHERE oid = 'corpus_migrated'::regclass")
	require.NoError(t, err)
	assert.Equal(t, "true", hasRunDDL)
}
