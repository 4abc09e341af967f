package branch_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/branch/branchtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// getBaseBackupCount returns the number of base backups of a host's current process.
func (f *fixture) getBaseBackupCount(name string) string {
	f.t.Helper()
	response, err := http.Get(f.waitForHost(name, isReady).URL + "/metrics")
	require.NoError(f.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	_, suffix, _ := strings.Cut(string(content), "\npgland_branch_base_backups_total ")
	count, _, _ := strings.Cut(suffix, "\n")
	return count
}

func (f *fixture) waitForSnapshot(name string) {
	f.t.Helper()
	lsn := f.getFlushLSN()
	f.waitForHost(name, func(status model.BranchHost) bool {
		return status.Snapshot.LSN != "" && getLSN(f.t, &branch.Branch{Point: status.Snapshot}) >= lsn
	})
}

func TestHostFollowsFailoverAndDropsAbandonedBranches(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, postgres.Settings{"wal_keep_size": "1GB"})
	startLSN := f.getFlushLSN()
	config := f.newConfig()
	config.SnapshotInterval = duration.Duration(100 * time.Millisecond)
	branchtest.RunHost(t, config)
	f.waitForHost(config.Name, isReady)
	stopTraffic := f.startTraffic()
	f.waitForSnapshot(config.Name)
	stopTraffic()
	survivor := f.openBranch(postgres.Superuser)
	f.waitForSnapshot(config.Name)

	// Only the old primary and the host get this commit, and a snapshot includes it.
	for _, standby := range f.Standbys {
		f.Primary.WaitForStandby(t, standby)
	}
	f.Standbys[1].Kill(t)
	f.Standbys[0].Kill(t)
	f.Primary.Exec(t, "SET synchronous_commit = local; CREATE TABLE lost AS SELECT generate_series(1, 100000)")
	f.waitForSnapshot(config.Name)
	abandoned, lostLSN := f.openBranch(postgres.Superuser), f.getFlushLSN()
	f.Primary.Kill(t)
	f.Standbys[0].Start(t)
	f.Standbys[1].Start(t)
	f.Standbys[0].Promote(t)
	f.Standbys[1].Follow(t, f.Standbys[0])

	current, err := f.fleet.Open(f.ctx, branch.Request{LoginRole: postgres.Superuser, MinLSN: lostLSN})
	require.NoError(t, err)
	defer current.Close(f.ctx)
	assert.EqualValues(t, 2, current.Point.Timeline)
	assert.True(t, pgtest.QueryValue[bool](t, f.connect(current), "SELECT to_regclass('lost') IS NULL"))
	f.waitUntil("the abandoned branch is dropped", func() bool { return abandoned.Err(f.ctx) != nil })
	assert.ErrorContains(t, abandoned.Err(f.ctx), "a failover abandoned")
	assert.NoError(t, survivor.Err(f.ctx))
	f.verifyContents(survivor, startLSN)

	f.startTraffic()
	f.waitForSnapshot(config.Name)
	pgtest.Execute(t, f.Connect(t), "ALTER TABLE transfers ADD COLUMN serial_number bigserial UNIQUE")
	f.waitForSnapshot(config.Name)
	last := f.openBranch(postgres.Superuser)
	f.verifyContents(last, startLSN)
	f.runAmcheck(last)
	assert.Equal(t, "1", f.getBaseBackupCount(config.Name), "the failover must not cost a base backup")
}

func TestHostCatchesUpAfterRestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0, postgres.Settings{"wal_keep_size": "0"})
	config := f.newConfig()
	config.SpareCount = 0
	stop := branchtest.RunHost(t, config)
	lost := f.openBranch(runnerRole)
	require.NoError(t, lost.Close(f.ctx))

	for _, step := range []struct {
		name, balance, expectedBackupCount string
		statements                         []string
	}{
		{"the primary has the missed WAL", "1", "0", nil},
		{"the primary has removed the missed WAL", "2", "1", []string{"SELECT pg_switch_wal()", "CHECKPOINT", "SELECT pg_switch_wal()", "CHECKPOINT"}},
	} {
		stop()
		f.Primary.Exec(t, "UPDATE accounts SET balance = "+step.balance)
		for _, statement := range step.statements {
			f.Primary.Exec(t, statement)
		}
		stop = branchtest.RunHost(t, config)
		// No MinLSN: the host must not serve its old snapshot.
		opened, err := f.fleet.Open(f.ctx, branch.Request{LoginRole: postgres.Superuser})
		require.NoError(t, err)
		assert.Equal(t, step.balance, pgtest.QueryValue[string](t, f.connect(opened), "SELECT min(balance)::text FROM accounts"), step.name)
		assert.Equal(t, step.expectedBackupCount, f.getBaseBackupCount(config.Name), step.name)
		require.NoError(t, opened.Close(f.ctx))
	}
}

func TestHostsCascadeAndSurviveTheLossOfTheirUpstream(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0, postgres.Settings{"wal_keep_size": "1GB"})
	startLSN := f.getFlushLSN()
	var stops []func()
	for _, name := range []string{"a", "b", "c"} {
		config := f.newConfig()
		config.Name, config.SpareCount = name, 0
		stops = append(stops, branchtest.RunHost(t, config))
		f.waitForHost(name, isReady)
	}
	f.waitForHost("c", func(status model.BranchHost) bool { return status.Upstream == "a" })
	admin := f.Connect(t)
	f.waitUntil("one host streams from the primary", func() bool { return pgtest.QueryValue[int](t, admin, "SELECT count(*) FROM pg_stat_replication") == 1 })

	f.startTraffic()
	hostNames := map[string]bool{}
	var branches []*branch.Branch
	for range 3 {
		opened := f.openBranch(postgres.Superuser)
		hostNames[opened.Host], branches = true, append(branches, opened)
	}
	assert.Len(t, hostNames, 3, "placement follows load")
	for _, opened := range branches {
		f.verifyContents(opened, startLSN)
		require.NoError(t, opened.Close(f.ctx))
	}

	stops[0]()
	stops[1]()
	opened := f.openBranch(postgres.Superuser)
	assert.Equal(t, "c", opened.Host)
	f.verifyContents(opened, startLSN)
}

func TestHostSeedsFromAStandbyThatReturns(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, postgres.Settings{"checkpoint_timeout": "1d", "max_wal_size": "1TB", "wal_keep_size": "1GB"})
	// A spread checkpoint of these buffers takes far longer than testTimeout.
	f.Primary.Exec(t, "CREATE TABLE filler AS SELECT repeat('x', 1000) FROM generate_series(1, 50000); UPDATE filler SET repeat = repeat")
	for _, standby := range f.Standbys {
		standby.Kill(t)
	}
	admin := f.Connect(t)
	const checkpointSQL = "SELECT checkpoint_lsn::text FROM pg_control_checkpoint()"
	checkpointLSN := pgtest.QueryValue[string](t, admin, checkpointSQL)
	// One statement keeps the primary busy, whatever delays this test.
	writer, done := f.Connect(t), make(chan error)
	go func() {
		_, err := writer.Exec(f.ctx, "DO $$ BEGIN LOOP PERFORM pg_logical_emit_message(false, '', repeat('x', 500000), true), pg_sleep(0.01); END LOOP; END $$")
		done <- err
	}()
	config := f.newConfig()
	branchtest.RunHost(t, config)
	f.waitForHost(config.Name, func(status model.BranchHost) bool { return strings.Contains(status.Detail, "spread checkpoint") })
	pgtest.QueryValue[bool](t, admin, "SELECT pg_cancel_backend($1)", writer.PgConn().PID())
	require.ErrorContains(t, <-done, "canceling statement")

	f.Standbys[0].Start(t)
	assert.Equal(t, 50000, pgtest.QueryValue[int](t, f.connect(f.openBranch(postgres.Superuser)), "SELECT count(*) FROM filler"))
	assert.Equal(t, checkpointLSN, pgtest.QueryValue[string](t, admin, checkpointSQL), "the busy primary must not be made to checkpoint quickly")
}

func TestHostCopiesNoStandbyWhoseNextWALIsRemoved(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, postgres.Settings{"wal_keep_size": "32MB"})
	f.Standbys[0].Stop(t)
	for range 6 {
		f.Primary.Exec(t, "UPDATE accounts SET balance = balance + 1; SELECT pg_switch_wal()")
	}
	f.Primary.WaitForStandby(t, f.Standbys[1])
	f.Primary.Exec(t, "CHECKPOINT")
	f.Standbys[0].Start(t)
	config := f.newConfig()
	branchtest.RunHost(t, config)
	assert.Equal(t, "1", f.getBaseBackupCount(config.Name))
}
