package primary_test

import (
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const pendingEffectSQL = `INSERT INTO pgland.effects (destination, key_digest, content, proposal_id, ordinal) VALUES ('email', 'key', '{}', 'p', 1)`

// historyFixture is a cluster, and the state directory of one server.
type historyFixture struct {
	*pgtest.Cluster
	t              *testing.T
	stateDirectory string
}

func newHistoryFixture(t *testing.T, standbyCount int) *historyFixture {
	t.Helper()
	cluster, _ := startCluster(t, standbyCount)
	cluster.Primary.Exec(t, pendingEffectSQL)
	return &historyFixture{Cluster: cluster, t: t, stateDirectory: t.TempDir()}
}

func (f *historyFixture) connect(stateDirectory string) (*primary.Pool, error) {
	pool, err := primary.Connect(f.t.Context(), f.GetRoleURL(install.ServiceRole, installtest.Password), slog.New(slog.DiscardHandler), primary.WithHistory(stateDirectory, "server"))
	if err == nil {
		f.t.Cleanup(pool.Close)
	}
	return pool, err
}

// startServer returns a pool that has confirmed a commit.
func (f *historyFixture) startServer() *primary.Pool {
	f.t.Helper()
	pool, err := f.connect(f.stateDirectory)
	require.NoError(f.t, err)
	require.NoError(f.t, confirmOnce(f.t.Context(), pool))
	return pool
}

// takeDiskSnapshot returns a function that reverts the primary to its present files.
// That starts no new timeline and leaves no trace in them.
func (f *historyFixture) takeDiskSnapshot() (revert func()) {
	dataDirectory := f.Primary.Instance.DataDirectory
	f.Primary.Stop(f.t)
	require.NoError(f.t, exec.CommandContext(f.t.Context(), "cp", "-a", dataDirectory, dataDirectory+".snapshot").Run())
	f.Primary.Start(f.t)
	return func() {
		f.Primary.Kill(f.t)
		require.NoError(f.t, os.RemoveAll(dataDirectory))
		require.NoError(f.t, exec.CommandContext(f.t.Context(), "cp", "-a", dataDirectory+".snapshot", dataDirectory).Run())
		f.Primary.Start(f.t)
	}
}

// requireAdoption requires that no server can use the database until Install has run.
func (f *historyFixture) requireAdoption(expectedCause string) {
	f.t.Helper()
	for _, stateDirectory := range []string{f.stateDirectory, f.t.TempDir()} {
		_, err := f.connect(stateDirectory)
		require.ErrorIs(f.t, err, install.ErrRestored)
		require.ErrorContains(f.t, err, expectedCause)
	}
	f.adoptDatabase()
}

func (f *historyFixture) adoptDatabase() {
	f.t.Helper()
	summary, err := install.Install(f.t.Context(), f.URL, install.Options{})
	require.NoError(f.t, err)
	assert.EqualValues(f.t, 1, summary.Adoption.InDoubtEffectCount)
	_, err = f.connect(f.stateDirectory)
	require.NoError(f.t, err)
}

func TestRunningServerNeverSelectsARevertedDisk(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 0)
	f.stateDirectory = ""
	pool := f.startServer()
	revert := f.takeDiskSnapshot()
	require.Eventually(t, func() bool { return confirmOnce(t.Context(), pool) == nil }, waitTimeout, pollInterval)
	revert()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, err := pool.Exec(t.Context(), `SELECT`)
		require.Error(t, err)
		assert.ErrorIs(c, err, install.ErrRestored)
	}, waitTimeout, pollInterval)
	f.requireAdoption("lacks commits")
}

func TestRestartedServerDetectsARevertedDisk(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 0)
	f.startServer().Close()
	revert := f.takeDiskSnapshot()
	for range 2 { // The second restore goes back to before the first adoption.
		f.startServer().Close()
		revert()
		f.Primary.Exec(t, `CREATE TABLE traffic AS SELECT generate_series(1, 100000)`)
		f.requireAdoption("lacks commits")
	}
}

func TestCrashAndFailoverAreNoRestore(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 1)
	f.startServer().Close()
	f.Primary.Kill(t)
	f.Primary.Start(t)
	f.Primary.WaitForStandby(t, f.Standbys[0])
	f.startServer().Close()
	f.Primary.Kill(t)
	f.Standbys[0].Promote(t)
	_, err := f.connect(f.stateDirectory)
	require.NoError(t, err)
}

func TestRestartedServerRefusesAFormerPrimary(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 1)
	f.Primary.Exec(t, `UPDATE pgland.settings SET cluster_size = 1`)
	f.Primary.Stop(t)
	for _, node := range f.Nodes {
		require.NoError(t, node.Instance.Configure(postgres.Settings{"synchronous_standby_names": ""}))
	}
	require.NoError(t, f.Standbys[0].Instance.Reload())
	f.Standbys[0].Promote(t)
	f.startServer().Close()
	f.Standbys[0].Kill(t)
	f.Primary.Start(t)
	// Failed confirmations on the former primary draw numbers too.
	f.Primary.Exec(t, `SELECT count(nextval('pgland.confirmation_numbers')) FROM generate_series(1, 100000)`)
	for _, stateDirectory := range []string{f.stateDirectory, t.TempDir()} {
		_, err := f.connect(stateDirectory)
		require.ErrorIs(t, err, primary.ErrNoPrimary)
		require.ErrorContains(t, err, "lacks the commits that were confirmed on timeline 2")
		require.NotErrorIs(t, err, install.ErrRestored, "the new primary may only be unreachable")
	}
	f.adoptDatabase()
}

func TestPointInTimeRecoveryIsDetectedWithoutAHistory(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 1)
	recovered := f.Standbys[0]
	recovered.Stop(t)
	require.NoError(t, recovered.Instance.Configure(postgres.Settings{
		"recovery_target_name": "before_accident", "recovery_target_action": "promote", "synchronous_standby_names": "",
	}))
	f.Primary.Exec(t, `SET synchronous_commit = local; SELECT pg_create_restore_point('before_accident'), pg_switch_wal()`)
	recovered.Start(t)
	pgtest.WaitUntilTrue(t, recovered.Connect(t), `SELECT NOT pg_is_in_recovery()`)
	f.Primary.Kill(t)
	f.requireAdoption(`at restore point "before_accident"`)
}

func countUnattendedRestarts(t *testing.T, pool *primary.Pool) (restartCount int) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		assert.NoError(c, pool.QueryRow(t.Context(), `SELECT count(*) FROM pgland.unattended_restarts WHERE last_effect_number = 1`).Scan(&restartCount))
	}, waitTimeout, pollInterval)
	return restartCount
}

func TestRestartBesideARunningServerIsAttended(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 1)
	pool := f.startServer()
	f.Primary.Kill(t)
	f.Primary.Start(t)
	assert.Zero(t, countUnattendedRestarts(t, pool))
	f.Primary.WaitForStandby(t, f.Standbys[0])
	f.Primary.Kill(t)
	f.Standbys[0].Promote(t)
	assert.Zero(t, countUnattendedRestarts(t, pool))
}

func TestOnlyAServerThatRanUntilTheRestartRemovesItsRecord(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 0)
	f.Primary.Exec(t, `INSERT INTO pgland.servers VALUES ('other', 'other', now())`)
	f.Primary.Stop(t)
	f.Primary.Start(t)
	pool := f.startServer()
	const checkSQL = `SELECT pgland.check_history(0, 0, heartbeat_at - $1::interval) FROM pgland.servers`
	_, err := pool.Exec(t.Context(), checkSQL, "1 minute")
	require.NoError(t, err)
	assert.Equal(t, 1, countUnattendedRestarts(t, pool))
	_, err = pool.Exec(t.Context(), checkSQL, "1 second")
	require.NoError(t, err)
	assert.Zero(t, countUnattendedRestarts(t, pool))
}

func takeBaseBackup(t *testing.T, node *pgtest.Node) (backupDirectory string) {
	t.Helper()
	backupDirectory = node.Instance.DataDirectory + ".backup"
	output, err := exec.CommandContext(t.Context(), node.Instance.Binaries.GetPath("pg_basebackup"),
		"--pgdata", backupDirectory, "--dbname", node.URL, "--checkpoint", "fast", "--no-sync").CombinedOutput()
	require.NoError(t, err, string(output))
	return backupDirectory
}

// startFromBackup kills node, and replaces its data directory with backupDirectory.
func startFromBackup(t *testing.T, node *pgtest.Node, backupDirectory string) {
	t.Helper()
	dataDirectory := node.Instance.DataDirectory
	node.Kill(t)
	// Under root, PostgreSQL runs as another user.
	require.NoError(t, exec.CommandContext(t.Context(), "chown", "-R", "--reference", dataDirectory, backupDirectory).Run())
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.Rename(backupDirectory, dataDirectory))
	node.Start(t)
}

// restoreBaseBackup restarts the primary from a base backup that lacks the delivery of its effect.
func (f *historyFixture) restoreBaseBackup() {
	backupDirectory := takeBaseBackup(f.t, f.Primary)
	f.Primary.Exec(f.t, `UPDATE pgland.effects SET state = 'delivered'`)
	startFromBackup(f.t, f.Primary, backupDirectory)
}

func TestBaseBackupIsDetectedWithoutAnyLaterHistory(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 0)
	f.startServer().Close()
	f.restoreBaseBackup()
	f.requireAdoption("base backup")

	f.Primary.Kill(t)
	f.Primary.Start(t)
	f.startServer().Close()
}

// A disk snapshot from a time without a running server equals the disk after a restart.
func TestRevertedDiskWithoutEvidenceIsAnUnattendedRestart(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 0)
	f.startServer().Close()
	revert := f.takeDiskSnapshot()
	f.Primary.Exec(t, `UPDATE pgland.effects SET state = 'delivered'`)
	revert()
	assert.Equal(t, 1, countUnattendedRestarts(t, f.startServer()))
}

func TestStandbysAheadOfARevertedPrimaryAreNoMajority(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 1)
	// A standby can reconnect only within the primary's present WAL segment.
	f.Primary.Exec(t, `SELECT pg_switch_wal()`)
	revert := f.takeDiskSnapshot()
	f.Primary.Exec(t, `SELECT pg_logical_emit_message(true, 'test', repeat('x', 4 << 20))`)
	standby := f.Standbys[0].Connect(t)
	endLSN := pgtest.QueryValue[string](t, f.Primary.Connect(t), `SELECT pg_current_wal_flush_lsn()::text`)
	require.Eventually(t, func() bool {
		return pgtest.QueryValue[bool](t, standby, `SELECT pg_last_wal_replay_lsn() >= $1`, endLSN)
	}, waitTimeout, pollInterval)
	revert()

	admin := f.Primary.Connect(t)
	require.Eventually(t, func() bool {
		return pgtest.QueryValue[bool](t, admin, `SELECT EXISTS (SELECT FROM pg_stat_replication WHERE replay_lsn > pg_current_wal_flush_lsn())`)
	}, waitTimeout, pollInterval)
	_, err := connectPool(t, f.URL).CheckQuorum(t.Context())
	assert.ErrorIs(t, err, primary.ErrNoQuorum)
}

// A recovery that ends with the archive's last record equals the promotion of a standby.
func TestRecoveryFromAnIncompleteArchiveIsAnUnattendedRestart(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, 1)
	f.startServer().Close()
	recovered := f.Standbys[0]
	recovered.Stop(t)
	f.Primary.Exec(t, `SET synchronous_commit = local; UPDATE pgland.effects SET state = 'delivered'`)
	f.Primary.Kill(t)
	dataDirectory := recovered.Instance.DataDirectory
	require.NoError(t, os.Rename(filepath.Join(dataDirectory, "standby.signal"), filepath.Join(dataDirectory, "recovery.signal")))
	require.NoError(t, recovered.Instance.Configure(postgres.Settings{"restore_command": "false", "synchronous_standby_names": ""}))
	recovered.Start(t)
	connection := recovered.Connect(t)
	pgtest.WaitUntilTrue(t, connection, `SELECT NOT pg_is_in_recovery()`)
	require.Equal(t, "pending", pgtest.QueryValue[string](t, connection, `SELECT state::text FROM pgland.effects`))
	pool, err := f.connect(f.stateDirectory)
	require.NoError(t, err)
	assert.Equal(t, 1, countUnattendedRestarts(t, pool))
}
