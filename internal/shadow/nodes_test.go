package shadow_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/config/duration"
	"github.com/pgland/pgland/internal/install/installtest"
	"github.com/pgland/pgland/internal/pgtest"
	"github.com/pgland/pgland/internal/sqlstate"
	"github.com/pgland/pgland/model"
)

// largeItemsSQL makes a table that is large enough for the watcher, and a harmless trapping function.
const largeItemsSQL = `CREATE TABLE items (id int PRIMARY KEY, value int, weights float8[]);
	INSERT INTO items SELECT i, 0, array_fill(i / 7.0, '{8}') FROM generate_series(1, 160000) i; ANALYZE items;
	CREATE FUNCTION try_cast(value text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN value::int; EXCEPTION WHEN OTHERS THEN RETURN NULL; END';`

func (f *fixture) onNode(node *pgtest.Node) *fixture {
	return &fixture{Database: &installtest.Database{Database: node.Database}, t: f.t}
}

func (f *fixture) waitForReplay(standby *pgtest.Node) {
	f.onNode(standby).waitUntil(`(pg_last_wal_replay_lsn() < '` + f.queryText(`pg_logical_emit_message(false, 'test', '', true)`) + `') IS NOT TRUE`)
}

// Each reader has seen the old rows and holds no lock. The leader stops right after the swap.
func TestCopyThatCouldShowBothStatesIsCancelled(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 1, largeItemsSQL)
	nodes := []*pgtest.Node{cluster.Primary, cluster.Standbys[0]}
	readers := map[*pgtest.Node]*pgx.Conn{}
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
	requireCopy(parser, pgerrcode.QueryCanceled)
	require.NoError(t, parser.Close(t.Context()))
	for _, node := range nodes {
		f.onNode(node).waitUntil(`SELECT value = 1 FROM items WHERE id = 1`)
		later := beginBareSnapshot(t, node.URL)
		requireCopy(later, "")
		require.NoError(t, later.Close(t.Context()))
		importer := pgtest.Connect(t, node.URL)
		pgtest.Execute(t, readers[node], `RELEASE s`)
		snapshotName := pgtest.QueryValue[string](t, readers[node], `SELECT pg_export_snapshot()`)
		pgtest.Execute(t, importer, `BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '`+snapshotName+`'`)
		requireCopy(importer, pgerrcode.QueryCanceled)
		requireCopy(readers[node], pgerrcode.QueryCanceled)
		f.onNode(node).waitUntil(`NOT EXISTS (SELECT FROM pg_stat_activity WHERE starts_with(query, 'CALL pgland_shadow'))`)
	}
}

// On every node, some snapshot of each kind is always open for longer than a fence can wait.
func TestLargeTableLandsBesideOverlappingSnapshots(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 2, largeItemsSQL)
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

func TestFunctionThatCanReleaseALockMakesTheSwapWait(t *testing.T) {
	f := newFixture(t, largeItemsSQL+fmt.Sprintf(trappingSQL, "STABLE"))
	current := f.stage(f.submit(incrementSQL))
	f.beforeSwap = func() { beginBareSnapshot(t, f.AppURL) }
	defer current.Close(t.Context())
	for isWaiting := false; !isWaiting; {
		_, err := current.Attempt(t.Context())
		require.Error(t, err)
		isWaiting = f.beforeSwap == nil
		if isWaiting {
			assert.ErrorContains(t, err, "read_and_release")
		}
	}
}

func TestUnknownOrSilentStandbyDelaysTheSwap(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 2, "")
	uninformed := startLeader(t, f.Database, f.ServiceURL)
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

func TestLogicalSlotOnAStandbyPreventsTheSwap(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 1, "")
	current := f.stage(f.submit(addPoint))
	standby := cluster.Standbys[0].Connect(t)
	var isCreated atomic.Bool
	go func() {
		_, err := standby.Exec(t.Context(), `SELECT pg_create_logical_replication_slot('decoding', 'test_decoding')`)
		assert.NoError(t, err)
		isCreated.Store(true)
	}()
	for !isCreated.Load() {
		f.queryText(`pg_log_standby_snapshot()`)
	}
	refusal, _ := f.requireRefused(current, model.ReasonUnsupported)
	assert.Contains(t, refusal.Message, "slot decoding")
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
