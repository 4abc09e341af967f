package branch_test

import (
	"log/slog"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/branch/branchtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const countAccountsSQL = "SELECT count(*) FROM accounts"

func TestHostCopiesNoStandbyWithADiscardedHistory(t *testing.T) {
	t.Parallel()
	for name, laterSQL := range map[string]string{
		"the standby is ahead": "SELECT",
		"the primary is ahead": "SELECT pg_logical_emit_message(true, 'test', repeat('x', 3 << 20))",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 1, postgres.Settings{"synchronous_standby_names": "", "wal_keep_size": "1GB"})
			f.Primary.Exec(t, "UPDATE pgland.settings SET cluster_size = 1")
			expectedCount := pgtest.QueryValue[int](t, f.Connect(t), countAccountsSQL)
			revertDisk := takeDiskSnapshot(t, f.Primary)
			f.Primary.Exec(t, "DELETE FROM accounts WHERE id > 1; SELECT pg_logical_emit_message(true, 'test', repeat('x', 1 << 20))")
			f.Primary.Exec(t, "CHECKPOINT")
			f.Primary.WaitForStandby(t, f.Standbys[0])
			revertDisk()
			f.Primary.Exec(t, laterSQL)

			config := f.newConfig()
			branchtest.RunHost(t, config)
			assert.Equal(t, expectedCount, pgtest.QueryValue[int](t, f.connect(f.openBranch(postgres.Superuser)), countAccountsSQL))
			assert.Equal(t, "1", f.getBaseBackupCount(config.Name))
		})
	}
}

func TestHostDoesNotFollowARemovedNodeThatIsPromoted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	server, err := primary.Connect(f.ctx, f.serviceURL, slog.New(slog.DiscardHandler), primary.WithHistory("", "server"))
	require.NoError(t, err)
	t.Cleanup(server.Close)
	f.pool.Close()
	f.pool = server
	f.fleet, err = branch.NewFleet(server, branch.DefaultConfig())
	require.NoError(t, err)
	t.Cleanup(f.fleet.Close)
	config := f.newConfig()
	branchtest.RunHost(t, config)
	f.waitForHost(config.Name, isReady)

	removed := f.Standbys[1]
	admin := f.Primary.Connect(t)
	removed.Exec(t, "ALTER SYSTEM SET primary_conninfo = ''")
	removed.Exec(t, "ALTER SYSTEM SET synchronous_standby_names = ''")
	require.NoError(t, removed.Instance.Reload())
	pgtest.WaitUntilTrue(t, admin, "SELECT count(*) = 0 FROM pg_stat_replication WHERE application_name = 'node3'")
	pgtest.Execute(t, admin, "INSERT INTO accounts (id, balance) VALUES (100000, 0)")
	conn, err := server.Acquire(f.ctx)
	require.NoError(t, err)
	require.NoError(t, server.Confirm(f.ctx, conn.Conn()))
	conn.Release()
	removed.Promote(t)
	removed.Exec(t, "SELECT pg_logical_emit_message(true, 'test', repeat('x', 3 << 20))")
	pgtest.WaitUntilTrue(t, removed.Connect(t), "SELECT restore_cause IS NOT NULL FROM pgland.origin")

	expectedCount := pgtest.QueryValue[int](t, admin, countAccountsSQL)
	for range 3 {
		heartbeatAt := f.waitForHost(config.Name, isReady).HeartbeatAt
		assert.Equal(t, expectedCount, pgtest.QueryValue[int](t, f.connect(f.openBranch(postgres.Superuser)), countAccountsSQL))
		f.waitForHost(config.Name, func(status model.BranchHost) bool { return status.HeartbeatAt.After(heartbeatAt) })
	}
}

// Both standbys have all WAL, so their timelines have one ID and one start.
func TestSecondPromotionFromOnePositionNeedsNoBaseBackup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, postgres.Settings{"wal_keep_size": "1GB"})
	config := f.newConfig()
	branchtest.RunHost(t, config)
	expectedCount := pgtest.QueryValue[int](t, f.connect(f.openBranch(postgres.Superuser)), countAccountsSQL)
	first := f.Standbys[0]
	second := f.Standbys[1]
	f.Primary.Stop(t)
	first.Promote(t)
	first.Exec(t, "SET synchronous_commit = local; DELETE FROM accounts; SELECT pg_logical_emit_message(true, 'test', repeat('x', 1 << 20))")
	pgtest.WaitUntilTrue(t, first.Connect(t), "SELECT bool_or(sent_lsn = pg_current_wal_flush_lsn()) IS TRUE FROM pg_stat_replication")
	first.Kill(t)
	second.Exec(t, "ALTER SYSTEM SET synchronous_standby_names = ''")
	require.NoError(t, second.Instance.Reload())
	second.Promote(t)
	second.Exec(t, "UPDATE pgland.settings SET cluster_size = 1")

	assert.Equal(t, expectedCount, pgtest.QueryValue[int](t, f.connect(f.openBranch(postgres.Superuser)), countAccountsSQL))
	assert.Equal(t, "1", f.getBaseBackupCount(config.Name))
}

// The host is stopped during the restore, and starts after the restored primary has passed the position of its snapshot.
func TestHostOpensNoBranchOfADiscardedHistory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0, postgres.Settings{"wal_keep_size": "1GB"})
	expectedCount := pgtest.QueryValue[int](t, f.Connect(t), countAccountsSQL)
	revertDisk := takeDiskSnapshot(t, f.Primary)
	f.Primary.Exec(t, "DELETE FROM accounts WHERE id > 1")
	config := f.newConfig()
	stopHost := branchtest.RunHost(t, config)
	require.NoError(t, f.openBranch(postgres.Superuser).Close(f.ctx))
	stopHost()
	discardedLSN := f.getInsertLSN()
	revertDisk()
	for f.getFlushLSN() < discardedLSN {
		f.Primary.Exec(t, "SELECT pg_logical_emit_message(true, 'test', repeat('x', 3 << 20))")
	}

	branchtest.RunHost(t, config)
	// Without MinLSN, a recent snapshot suffices.
	opened, err := f.fleet.Open(f.ctx, branch.Request{Principal: "test", LoginRole: postgres.Superuser})
	require.NoError(t, err)
	assert.Equal(t, expectedCount, pgtest.QueryValue[int](t, f.connect(opened), countAccountsSQL))
	require.NoError(t, opened.Close(f.ctx))
	assert.Equal(t, expectedCount, pgtest.QueryValue[int](t, f.connect(f.openBranch(postgres.Superuser)), countAccountsSQL))
}

// takeDiskSnapshot returns a function that restarts node from its present files.
func takeDiskSnapshot(t *testing.T, node *pgtest.Node) (revertDisk func()) {
	dataDirectory := node.Instance.DataDirectory
	node.Stop(t)
	require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", dataDirectory, dataDirectory+".snapshot").Run())
	node.Start(t)
	return func() {
		node.Kill(t)
		require.NoError(t, os.RemoveAll(dataDirectory))
		require.NoError(t, os.Rename(dataDirectory+".snapshot", dataDirectory))
		node.Start(t)
	}
}
