package test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/faults"
	"github.com/pgland/pgland/internal/testing/workload"
)

// runFaults injects each kind once, under a light load.
func runFaults(t *testing.T, usesPatroni bool, kinds ...string) {
	t.Helper()
	t.Parallel()
	const seed, writeRate = 1, 200
	options := faults.PrepareOptions(devclustertest.NewOptions(t), kinds...)
	options.Patroni, options.ServerTOML, options.Environment = usesPatroni, longFenceTOML, longFenceEnvironment
	cluster := devclustertest.Up(t, options)
	require.NoError(t, faults.PrepareDatabase(t.Context(), cluster, workload.DatasetOptions{AccountCount: workload.MinAccountCount, Seed: seed}))
	result, err := faults.Run(t.Context(), cluster, faults.Options{
		Kinds: kinds, Failpoints: longFenceFailpoint, MaxFaultDuration: 2 * time.Second, ServerResumeLimit: waitTimeout, FailoverLimit: waitTimeout,
		Traffic: faults.TrafficOptions{
			Seed: seed, WriteRate: writeRate, AuthorCount: 1,
			LandsParts: slices.Contains(kinds, "kill_server_during_freeze"),
			// On two cores they triple a run's time. shadow_test.go has their faults of the database.
			SkipsLargeProbes: !slices.Contains(kinds, "pause_server"),
			Checker: checker.Config{
				MaxCustomerWait: maxCustomerWait, SampleInterval: sampleInterval, ReadInterval: readInterval,
				MinLandingCount: len(kinds), MinCustomerWriteRate: writeRate / 20,
			},
		},
	})
	require.NoError(t, err)
	t.Log(result)
	require.NoError(t, result.Err())
}

func TestCrashAtEveryFailpoint(t *testing.T) {
	var kinds []string
	for _, name := range faults.Failpoints {
		kinds = append(kinds, "kill_at_"+name)
	}
	runFaults(t, false, kinds...)
}

func TestServiceFaults(t *testing.T) {
	runFaults(t, false, "kill_server", "pause_server", "partition_server", "kill_branch_host", "empty_disk_branch_host", "full_disk_branch_host",
		"clock_skew", "slow_receiver", "failing_receiver", "ambiguous_receiver")
}

func TestDatabaseFaults(t *testing.T) {
	runFaults(t, false, "failover_after_kill", "old_primary_running", "lost_quorum", "lost_slot", "old_disk_standby", "empty_disk_standby")
}

func TestSeriesAndMigrationsUnderFaults(t *testing.T) {
	runFaults(t, false, "kill_server_during_freeze", "kill_server", "lost_slot", "failover_after_kill", "kill_at_landing_after_commit")
}

func TestDiskFaults(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can mount the nodes' loop files")
	}
	runFaults(t, false, "full_disk_primary", "full_disk_standby", "power_loss_all_nodes", "failover_after_power_loss")
}

func TestPatroniFaults(t *testing.T) {
	runFaults(t, true, "failover_after_kill", "old_primary_running", "kill_server")
}
