package shadow_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func (f *fixture) onNode(node *pgtest.Node) *fixture {
	return &fixture{Database: &installtest.Database{Database: node.Database}, t: f.t}
}

func (f *fixture) waitForReplay(standby *pgtest.Node) {
	f.onNode(standby).waitUntil(`(pg_last_wal_replay_lsn() < '` + f.queryText(`pg_logical_emit_message(false, 'test', '', true)`) + `') IS NOT TRUE`)
}

// Each reader has seen the old rows and holds no lock. The leader stops right after the swap.
func TestCopyThatCouldShowBothStatesFails(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 1, itemsSQL+`UPDATE items SET value = 0;`)
	nodes := []*pgtest.Node{cluster.Primary, cluster.Standbys[0]}
	readers := map[*pgtest.Node]*pgx.Conn{}
	snapshotNames := map[*pgtest.Node]string{}
	beginReader := func(url string) *pgx.Conn {
		reader := beginBareSnapshot(t, url)
		pgtest.Execute(t, reader, `SAVEPOINT s; SELECT FROM items LIMIT 1; ROLLBACK TO s`)
		return reader
	}
	var parser *pgx.Conn
	f.beforeSwap = func() {
		parser = beginReader(f.AppURL + "&application_name=customer")
		for _, node := range nodes {
			f.waitForReplay(node)
			readers[node] = beginReader(node.URL)
			pgtest.Execute(t, readers[node], `RELEASE s`)
			snapshotNames[node] = pgtest.QueryValue[string](t, readers[node], exportSnapshotSQL)
		}
	}
	isParsed := make(chan error, 1)
	f.onFence = func() {
		f.startBlocked(func() {
			_, err := parser.Prepare(t.Context(), "unbound", `TABLE items`)
			isParsed <- err
		})
	}
	f.requireLanded(f.newLanding(f.submit(incrementSQL)))
	f.stop()

	requireCopy := func(session *pgx.Conn, expectedCode string) {
		t.Helper()
		_, err := session.PgConn().CopyTo(t.Context(), io.Discard, `COPY items TO STDOUT`)
		require.Equal(t, expectedCode, sqlstate.GetCode(err), err)
	}
	require.NoError(t, <-isParsed)
	requireCopy(parser, pgerrcode.InternalError)
	require.NoError(t, parser.Close(t.Context()))
	for _, node := range nodes {
		f.onNode(node).waitUntil(`SELECT value = 1 FROM items WHERE id = 1`)
		later := beginBareSnapshot(t, node.URL)
		requireCopy(later, "")
		require.NoError(t, later.Close(t.Context()))
		importer := pgtest.Connect(t, node.URL)
		pgtest.Execute(t, importer, `BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '`+snapshotNames[node]+`'`)
		requireCopy(importer, pgerrcode.InternalError)
		requireCopy(readers[node], pgerrcode.InternalError)
	}
}

// On every node, some snapshot of each kind is always open for longer than a fence can wait.
func TestSmallTableLandsBesideOverlappingSnapshots(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 2, itemsSQL)
	request := f.submit(incrementSQL)
	var isStopped atomic.Bool
	var running sync.WaitGroup
	defer running.Wait()
	defer isStopped.Store(true)
	for _, node := range append(cluster.Standbys, cluster.Primary) {
		f.waitForReplay(node)
		for index, isolation := range []pgx.TxIsoLevel{pgx.ReadCommitted, pgx.RepeatableRead, pgx.RepeatableRead} {
			connection := pgtest.Connect(t, node.URL)
			report := func(transaction pgx.Tx) error {
				_, err := transaction.Exec(t.Context(), `SELECT count(*), pg_sleep($1) FROM customers`, 0.7+0.23*float64(index))
				return err
			}
			running.Go(func() {
				for !isStopped.Load() {
					assert.NoError(t, pgx.BeginTxFunc(t.Context(), connection, pgx.TxOptions{IsoLevel: isolation}, report))
				}
			})
		}
	}
	f.requireLanded(f.newLanding(request))
}

func TestUnknownOrSilentStandbyDelaysTheSwap(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 2, "")
	listed := pgtest.Cluster{Nodes: cluster.Nodes[:2]}
	uninformed := startLeader(t, f.Database, listed.GetRoleURL(install.ServiceRole, installtest.Password))
	uninformed.stager.Config.SnapshotTimeout = duration.Duration(time.Second)
	refusal, _ := uninformed.requireRefused(uninformed.newLanding(f.submit(addPoint)), model.ReasonContention)
	assert.Contains(t, refusal.Message, "is not in pgland's connection string")
	uninformed.stop()

	current := f.stage(f.submit(addPoint))
	silent := cluster.Standbys[1]
	silent.Pause(t)
	f.afterProgress = func(progress string) {
		if strings.Contains(progress, `the standby "node3"`) {
			silent.Resume(t)
			f.afterProgress = nil
		}
	}
	f.requireLanded(current)
	assert.Nil(t, f.afterProgress)
}

func (f *fixture) createLogicalSlot(node *pgtest.Node) {
	standby := node.Connect(f.t)
	var isCreated atomic.Bool
	go func() {
		_, err := standby.Exec(f.t.Context(), `SELECT pg_create_logical_replication_slot('decoding', 'test_decoding')`)
		assert.NoError(f.t, err)
		isCreated.Store(true)
	}()
	for !isCreated.Load() {
		f.queryText(`pg_log_standby_snapshot()`)
	}
}

func TestLogicalSlotOnAStoppedStandbyPreventsTheSwap(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 2, "")
	current := f.stage(f.submit(addPoint))
	f.createLogicalSlot(cluster.Standbys[0])
	cluster.Standbys[0].Stop(t)
	f.afterProgress = func(progress string) {
		if strings.Contains(progress, "only 2 of the cluster's 3 nodes answer") {
			cluster.Standbys[0].Start(t)
			f.afterProgress = nil
		}
	}
	refusal, _ := f.requireRefused(current, model.ReasonUnsupported)
	assert.Contains(t, refusal.Message, "slot decoding")
}

func TestExportedSnapshotDelaysTheSwap(t *testing.T) {
	f := newFixture(t, "")
	current := f.stage(f.submit(addPoint))
	pgtest.Execute(t, beginBareSnapshot(t, f.AppURL), `SELECT pg_export_snapshot()`)
	f.stager.Config.SnapshotTimeout = duration.Duration(100 * time.Millisecond)
	refusal, _ := f.requireRefused(current, model.ReasonContention)
	assert.Contains(t, refusal.Message, "has exported its snapshot")
}

func TestStandbyThatHasNotReplayedTheJobIsNamedAsTheCause(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 1, "")
	f.stager.Config.CancelledRoles = []string{installtest.AppRole}
	f.stager.Config.SnapshotTimeout = duration.Duration(5 * time.Second)
	standby := cluster.Standbys[0]
	current := f.newLanding(f.submit(addPoint))
	f.waitForReplay(standby)
	pgtest.Connect(t, standby.GetRoleURL(installtest.AppRole, installtest.Password))
	pgtest.Execute(t, pgtest.Connect(t, standby.URL), `SELECT pg_wal_replay_pause()`)
	refusal, _ := f.requireRefused(current, model.ReasonContention)
	assert.Contains(t, refusal.Message, "has not yet replayed the start of the staging")
}

// Each report holds the table again as soon as it is cancelled.
func TestReportsOfACancelledRoleDelayNothing(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 1, "")
	f.stager.Config.CancelledRoles = []string{installtest.AppRole}
	current := f.stage(f.submit(addPoint))
	f.waitForReplay(cluster.Standbys[0])
	ctx, stopReports := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stopReports()
	for _, node := range []*pgtest.Node{cluster.Primary, cluster.Standbys[0]} {
		connection := pgtest.Connect(t, node.GetRoleURL(installtest.AppRole, installtest.Password))
		running.Go(func() {
			for ctx.Err() == nil {
				_, _ = connection.Exec(ctx, `SELECT count(*), pg_sleep(600) FROM accounts`) // It is cancelled.
			}
		})
		f.onNode(node).waitUntil(`EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND usename = 'app')`)
	}
	f.requireLanded(current)
	f.onNode(cluster.Standbys[0]).waitUntil(`EXISTS (SELECT FROM pgland.verdicts)`)
	assert.Equal(t, "0", f.onNode(cluster.Standbys[0]).queryText(`SELECT sum(conflicts) FROM pg_stat_database`))
}

// When a fence fails, a session of its lock queue gets a table, and the standby replays that lock without the gate's.
func TestCancelledRoleDelaysNoReplayOfALockWithoutTheGate(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 1, "")
	f.stager.Config.CancelledRoles = []string{installtest.AppRole}
	standby := cluster.Standbys[0]
	reader := pgtest.Connect(t, standby.GetRoleURL(installtest.AppRole, installtest.Password))
	f.beforeSwap = func() {
		f.beforeSwap = nil
		f.waitForReplay(standby)
		finished := make(chan error)
		go func() {
			_, err := reader.Exec(t.Context(), `SELECT count(*), pg_sleep(600) FROM accounts`)
			finished <- err
		}()
		f.onNode(standby).waitUntil(`EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND usename = 'app')`)
		f.Exec(t, `BEGIN; LOCK accounts; COMMIT`)
		require.ErrorContains(t, <-finished, "due to user request")
	}
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	require.Nil(t, f.beforeSwap)
}

// Whichever table the swap locks first, one of the readers holds only the other.
func TestStandbyReadersOfTwoSwappedTablesDoNotDeadlock(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 1, "")
	standby := cluster.Standbys[0]
	f.waitForReplay(standby)
	readers := []*pgx.Conn{standby.Connect(t), standby.Connect(t)}
	queries := []string{`SELECT FROM accounts LIMIT 1`, `TABLE markers`}
	f.beforeSwap = func() {
		f.waitForReplay(standby)
		for index, reader := range readers {
			pgtest.Execute(t, reader, `BEGIN; `+queries[index])
		}
		f.afterFence = func() {
			f.queryText(`pg_logical_emit_message(false, 'test', '', true)`)
			f.onNode(standby).waitUntil(`EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup' AND wait_event_type = 'Lock')`)
			for index, reader := range readers {
				pgtest.Execute(t, reader, `SELECT pg_sleep(0.05); `+queries[1-index]+`; COMMIT`)
			}
		}
	}
	f.requireLanded(f.newLanding(f.submit(markedChange)))
	require.Nil(t, f.afterFence)
}

func TestReaderOfAWrittenTableIsNamedBeforeStaging(t *testing.T) {
	f := newFixture(t, "")
	pgtest.Execute(t, pgtest.Connect(t, f.AppURL+"&application_name=report"), `BEGIN; SELECT count(*) FROM accounts`)
	current := f.newLanding(f.submit(addPoint))
	current.HasAlternative = true
	refusal, _ := f.requireRefused(current, model.ReasonContention)
	assert.Contains(t, refusal.Message, `application "report"`)
	assert.Equal(t, "0", f.queryText(`SELECT last_job_id FROM pgland_shadow.counter`))
}

func TestWaitingLandingHoldsUpOnlyThoseOnItsTables(t *testing.T) {
	f := newFixture(t, "")
	waiting := f.stage(f.submit(addPoint))
	f.requireLanded(f.newLanding(f.submit(`UPDATE customers SET risk = risk + 1`)))

	queued := f.newLanding(f.submit(addPoint))
	ctx, cancel := context.WithCancel(t.Context())
	f.afterProgress = func(string) { cancel() }
	_, err := queued.Prepare(ctx)
	require.ErrorIs(t, err, context.Canceled)
	assert.Contains(t, f.progress.Load(), "waiting for another shadow landing")
	f.requireLanded(waiting)
	f.requireLanded(queued)
	assert.Equal(t, "10000", f.queryText(`SELECT sum(points) FROM accounts`))
}

func TestListedNodeBeyondTheClusterSizeDelaysTheSwap(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 2, "")
	current := f.stage(f.submit(addPoint))
	f.createLogicalSlot(cluster.Standbys[0])
	cluster.Standbys[0].Stop(t)
	f.Exec(t, `UPDATE pgland.settings SET cluster_size = 2`)
	f.afterProgress = func(progress string) {
		if strings.Contains(progress, "does not answer") {
			cluster.Standbys[0].Start(t)
			f.afterProgress = nil
		}
	}
	refusal, _ := f.requireRefused(current, model.ReasonUnsupported)
	assert.Contains(t, refusal.Message, "slot decoding")
}

// The standby has no physical slot, and is in neither the connection string nor the cluster's size.
func TestStoppedStandbyThatWasSeenDelaysTheSwap(t *testing.T) {
	t.Parallel()
	cluster := pgtest.NewCluster(t, 2)
	database := installtest.InstallInto(t, cluster.Primary.Database, schemaSQL)
	unlisted := cluster.Standbys[1]
	cluster.Nodes = cluster.Nodes[:2]
	database.Exec(t, `UPDATE pgland.settings SET cluster_size = 2`)
	f := startLeader(t, database, cluster.GetRoleURL(install.ServiceRole, installtest.Password))
	f.waitUntil(`SELECT count(*) = 2 FROM pgland_shadow.seen_standbys`)
	unlisted.Stop(t)
	f.waitUntil(`SELECT count(*) = 1 FROM pg_stat_replication`)
	f.Exec(t, `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE NOT active`)
	f.stop()

	f = startLeader(t, database, cluster.GetRoleURL(install.ServiceRole, installtest.Password))
	hasWaited := false
	f.afterProgress = func(progress string) {
		_, remedy, hasRemedy := strings.Cut(progress, "an administrator can run `")
		if hasRemedy {
			hasWaited = true
			f.Exec(t, strings.TrimSuffix(remedy, "`)"))
		}
	}
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	assert.True(t, hasWaited)
}

func TestSessionOnADelayedStandbyDoesNotPreventASwapOfTwoTables(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 2, "")
	f.stager.Config.SnapshotTimeout = duration.Duration(20 * time.Second)
	delayed := cluster.Standbys[1]
	f.waitForReplay(delayed)
	delayed.Exec(t, `ALTER SYSTEM SET hot_standby_feedback = off`)
	delayed.Exec(t, `ALTER SYSTEM SET recovery_min_apply_delay = '1h'`)
	require.NoError(t, delayed.Instance.Reload())
	delayed.Connect(t)
	f.requireLanded(f.newLanding(f.submit(markedChange)))
}

// A command that waits for a row of pg_class fails once the swap commits.
func TestGrantDoesNotWaitForACatalogRowOfTheSwap(t *testing.T) {
	f := newFixture(t, "")
	f.Exec(t, `SET event_triggers = off;
		CREATE OR REPLACE FUNCTION pgland_shadow.finish_swap(yield_keywords text[]) RETURNS void LANGUAGE sql SECURITY DEFINER SET lock_timeout = 0
		  AS 'SELECT pg_advisory_xact_lock(7) FROM pgland_shadow.jobs WHERE transaction_id = pg_current_xact_id()'`)
	blocker, migration := f.Connect(t), f.Connect(t)
	pgtest.Execute(t, blocker, `SELECT pg_advisory_lock(7)`)
	current := f.stage(f.submit(addPoint))
	landed := make(chan error, 1)
	go func() {
		_, err := f.finish(current)
		landed <- err
	}()
	f.waitUntil(`EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory')`)
	_, err := migration.Exec(t.Context(), `SET lock_timeout = '2ms'; GRANT SELECT ON ALL TABLES IN SCHEMA public TO pg_checkpoint`)
	// The watchdog can have ended the fence instead.
	if failure, hasFailed := errors.AsType[*pgconn.PgError](err); hasFailed {
		assert.NotContains(t, failure.Where, "while updating tuple")
	}
	require.NoError(t, blocker.Close(t.Context()))
	require.NoError(t, <-landed)
}
