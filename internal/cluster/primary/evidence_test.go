package primary_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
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
func TestEarlierReleaseDrawsNoNumberThatIsEvidence(t *testing.T) {
	t.Parallel()
	_, pool := startCluster(t, 0)
	var isEvidence bool
	err := pool.QueryRow(t.Context(), `SELECT max(nextval('pgland.confirmations')) >= (SELECT first_confirmation FROM pgland.origin) FROM generate_series(1, 33)`).Scan(&isEvidence)
	require.NoError(t, err)
	assert.False(t, isEvidence)
}

// The offset of a primary whose clock was a year ahead equals a new primary whose clock is a year behind.
func TestLateClockHidesNoLostCommit(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 2)
	f.Primary.Exec(t, `UPDATE pgland.origin SET confirmation_offset = 365 * 86400e6; UPDATE pgland.settings SET cluster_size = 3`)
	promoted := f.Standbys[1]
	f.Primary.WaitForStandby(t, promoted)
	promoted.Stop(t)
	f.startServer().Close()
	f.Primary.Kill(t)
	f.Standbys[0].Kill(t)
	require.NoError(t, promoted.Instance.Configure(postgres.Settings{"synchronous_standby_names": ""}))
	promoted.Start(t)
	promoted.Promote(t)
	other, err := f.connect(t.TempDir())
	require.NoError(t, err)
	other.Close()
	promoted.Exec(t, `SELECT max(nextval('pgland.confirmation_numbers')) FROM generate_series(1, 10000)`)
	f.requireAdoption("lacks commits")
}

func TestStandbyBackupFromBeforeItsFirstRestartpointIsDetected(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 2)
	f.startServer().Close()
	f.Primary.Kill(t)
	promoted := f.Standbys[0]
	standby := f.Standbys[1]
	promoted.Promote(t)
	standby.Follow(t, promoted)
	pool, err := f.connect(f.stateDirectory)
	require.NoError(t, err)
	waitForConfirmation(t, pool)
	pool.Close()
	promoted.WaitForStandby(t, standby)
	backupDirectory := takeBaseBackup(t, standby)
	promoted.Kill(t)
	label, err := os.ReadFile(filepath.Join(backupDirectory, "backup_label"))
	require.NoError(t, err)
	require.Contains(t, string(label), "START TIMELINE: 1\n")

	require.NoError(t, os.Remove(filepath.Join(backupDirectory, "standby.signal")))
	startFromBackup(t, standby, backupDirectory)
	_, err = f.connect(t.TempDir())
	assert.ErrorIs(t, err, install.ErrRestored)
	assert.ErrorContains(t, err, "base backup")
}

func TestServerWithoutAMajorityObservesARestart(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 1)
	f.startServer().Close()
	f.Standbys[0].Stop(t)
	pool, err := f.connect(f.stateDirectory)
	require.NoError(t, err)
	f.Primary.Kill(t)
	f.Primary.Start(t)
	assert.Zero(t, countUnattendedRestarts(t, pool))
}

// The server's record of the unattended restart never reached the standby.
func TestServerWithAnUnconfirmedRecordIsNoObserver(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 1)
	f.startServer().Close()
	f.Standbys[0].Stop(t)
	f.Primary.Kill(t)
	f.Primary.Start(t)
	pool, err := f.connect(f.stateDirectory)
	require.NoError(t, err)
	f.Primary.Kill(t)
	f.Standbys[0].Start(t)
	f.Standbys[0].Promote(t)
	assert.Equal(t, 1, countUnattendedRestarts(t, pool))
}

func TestServerOfAnAdoptedCopyCanShareTheStateDirectory(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 0)
	f.startServer().Close()
	copyCluster := pgtest.NewCluster(t, 0)
	startFromBackup(t, copyCluster.Primary, takeBaseBackup(t, f.Primary))
	copyURL := strings.Replace(f.Primary.URL, f.Primary.Instance.GetAddress(), copyCluster.Primary.Instance.GetAddress(), 1)
	_, err := install.Install(t.Context(), copyURL, install.Options{IsRestored: true})
	require.NoError(t, err)
	copyFixture := &historyFixture{Cluster: copyCluster, t: t, stateDirectory: f.stateDirectory}
	copyFixture.startServer().Close()
	f.startServer().Close()
}

func TestSecondRestoreIsDetectedByAServerThatSawOnlyTheFirstAdoption(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 0)
	revert := f.takeDiskSnapshot()
	_, err := install.Install(t.Context(), f.URL, install.Options{IsRestored: true})
	require.NoError(t, err)
	f.startServer().Close()
	revert()
	f.requireAdoption("lacks commits")
}

func TestHistoryFileOfAnEarlierReleaseIsEvidence(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 0)
	admin := f.Primary.Connect(t)
	identity := pgtest.QueryValue[string](t, admin, `SELECT pgland.get_database_identity()`)
	number := pgtest.QueryValue[int64](t, admin, `SELECT first_confirmation + 1000000 FROM pgland.origin`)
	require.NoError(t, os.WriteFile(filepath.Join(f.stateDirectory, "history-"+identity), fmt.Appendf(nil, "%10d %20d\n", 1, number), 0o600))
	_, err := f.connect(f.stateDirectory)
	assert.ErrorIs(t, err, install.ErrRestored)
}
