package primary_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestOtherServersDoNotReissueLostConfirmations(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 0)
	revert := f.takeDiskSnapshot()
	f.startServer().Close()
	revert()

	other, err := f.connect(t.TempDir())
	require.NoError(t, err)
	for range 200 {
		require.NoError(t, confirmOnce(t.Context(), other))
	}
	other.Close()
	f.requireAdoption("lacks commits")
}

func TestPromotionKeepsTheEvidenceOfABaseBackup(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 0)
	f.restoreBaseBackup()
	_, err := f.connect(f.stateDirectory)
	require.ErrorIs(t, err, install.ErrRestored)

	f.Primary.Stop(t)
	require.NoError(t, os.WriteFile(filepath.Join(f.Primary.Instance.DataDirectory, "standby.signal"), nil, 0o644))
	f.Primary.Start(t)
	f.Primary.Promote(t)
	f.requireAdoption("base backup")
}

// The server may have been unreachable during the restore, and holds results of the discarded history.
func TestRunningServerStopsAfterAnAdoption(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 0)
	pool := f.startServer()
	_, err := install.Install(t.Context(), f.URL, install.Options{IsRestored: true})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, err := pool.GetNode()
		assert.ErrorIs(c, err, install.ErrRestored)
	}, waitTimeout, pollInterval)
	f.startServer()
}

func TestLongAbsenceNeedsEveryServerAsAnObserver(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 0)
	f.Primary.Exec(t, `INSERT INTO pgland.servers
		SELECT id, name, now() - age::interval FROM (VALUES ('1', 'paused', '60 s'), ('2', 'working', '59 s'), ('3', 'stopped', '1 h')) s (id, name, age)`)
	f.Primary.Stop(t)
	f.Primary.Start(t)
	pool := f.startServer()
	for _, step := range []struct {
		serverName    string
		expectedCount int
	}{{"paused", 1}, {"paused", 1}, {"working", 0}} {
		_, err := pool.Exec(t.Context(), `SELECT pgland.check_history(0, 0, heartbeat_at, name) FROM pgland.servers WHERE name = $1`, step.serverName)
		require.NoError(t, err)
		assert.Equal(t, step.expectedCount, countUnattendedRestarts(t, pool), step.serverName)
	}
}

// Until the next probe, the pool's epoch is still that of the former process.
func TestNoStatementReachesARevertedDiskBeforeItsProbe(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 0)
	revert := f.takeDiskSnapshot()
	pool := f.startServer()
	resumeProbes := primary.PauseProbes(pool)
	defer resumeProbes()
	pgtest.WaitUntilTrue(t, f.Primary.Connect(t), `SELECT count(*) = 1 FROM pg_stat_activity
		WHERE application_name = 'pgland_probe' AND query LIKE '%get_database_identity%' AND state = 'idle'`)
	revert()
	for range 5 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := pool.Exec(ctx, `SELECT`)
		assert.Error(t, err)
		cancel()
	}
}

// Servers of schema version 73 run on for 2 s after an upgrade. They add no offset, so after a restart they would draw a skipped number.
func TestEarlierReleaseCannotDrawAConfirmation(t *testing.T) {
	t.Parallel()
	_, pool := startCluster(t, 0)
	_, err := pool.Exec(t.Context(), `SELECT max(nextval('pgland.confirmations')) FROM generate_series(1, 33)`)
	assert.ErrorContains(t, err, "does not exist")
}
