package shadow_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/config/duration"
	"github.com/pgland/pgland/internal/install"
	"github.com/pgland/pgland/internal/install/installtest"
	"github.com/pgland/pgland/internal/pgtest"
	"github.com/pgland/pgland/internal/sqlstate"
	"github.com/pgland/pgland/model"
)

const (
	// pauseSQL waits while the test holds advisory lock 1.
	pauseSQL      = `SELECT pg_advisory_xact_lock_shared(1)`
	readPointsSQL = `SELECT points FROM accounts WHERE id = 1`
	copyPointsSQL = `COPY accounts (points) TO STDOUT`
	releasingSQL  = `BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s; ` + readPointsSQL + `; ROLLBACK TO s`
	trappingSQL   = `CREATE FUNCTION read_and_release() RETURNS bigint LANGUAGE plpgsql %s AS $$
		DECLARE seen bigint; BEGIN BEGIN seen := (` + readPointsSQL + `); RAISE 'undo'; EXCEPTION WHEN OTHERS THEN NULL; END; RETURN seen; END $$;
		CREATE FUNCTION read_points() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (` + readPointsSQL + `); END';`
)

// releasingReader sees the table, releases its lock, and sees it again with the same snapshot.
// Its statements are sent before the fence, in the background until it pauses, once the
// swap has its locks, and after the fence. Any may be empty.
type releasingReader struct{ before, paused, locked, after string }

var releasingReaders = map[string]releasingReader{
	"idle":           {before: releasingSQL, after: copyPointsSQL},
	"two copies":     {before: `BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s; ` + copyPointsSQL + `; ROLLBACK TO s; RELEASE s`, after: copyPointsSQL},
	"aborted":        {before: releasingSQL + `; SELECT 1 / 0`, after: `ROLLBACK TO s; ` + copyPointsSQL},
	"busy":           {before: releasingSQL, paused: pauseSQL, after: copyPointsSQL},
	"one message":    {paused: releasingSQL + `; ` + pauseSQL + `; ` + copyPointsSQL},
	"function":       {before: `BEGIN ISOLATION LEVEL REPEATABLE READ`, paused: `SELECT read_and_release(), (` + pauseSQL + `)`, after: copyPointsSQL},
	"waiting copy":   {before: releasingSQL, locked: `/* SELECT */ ` + copyPointsSQL},
	"waiting lock":   {before: releasingSQL, locked: `LOCK accounts IN ACCESS SHARE MODE`, after: copyPointsSQL},
	"waiting second": {before: releasingSQL, locked: `SELECT; ` + copyPointsSQL},
	"waiting query":  {before: releasingSQL, locked: readPointsSQL},
}

// allowOldSnapshots makes swaps neither wait for older snapshots nor cancel their COPY, so
// that a test can see what the mirror gives a READ COMMITTED statement with such a snapshot.
func (f *fixture) allowOldSnapshots() {
	f.stager.Config.AllowsOpenSnapshots = true
	f.Exec(f.t, `CREATE OR REPLACE FUNCTION pgland_shadow.is_first_statement(state text, xact_start timestamptz, query_start timestamptz, query text)
		RETURNS boolean RETURN true`)
}

// startLeaderOfCluster returns a leader that knows every node.
func startLeaderOfCluster(t *testing.T, standbyCount int, extraSchemaSQL string) (*fixture, *pgtest.Cluster) {
	t.Helper()
	cluster := pgtest.NewCluster(t, standbyCount)
	database := installtest.InstallInto(t, cluster.Primary.Database, schemaSQL+extraSchemaSQL)
	return startLeader(t, database, cluster.GetRoleURL(install.ServiceRole, installtest.Password)), cluster
}

// landBesideReader returns the values of points that reader saw on node.
func (f *fixture) landBesideReader(node *pgtest.Database, reader releasingReader) map[string]bool {
	t, seen := f.t, map[string]bool{}
	onNode := &fixture{Database: &installtest.Database{Database: node}, t: t}
	// Replay stops at the cleanup's barrier while the reader's snapshot is open.
	waitForReplay := func() {
		onNode.waitUntil(`(pg_last_wal_replay_lsn() < '` + f.queryText(`pg_logical_emit_message(false, 'test', '', true)`) + `') IS NOT TRUE
			OR EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'RecoveryConflictSnapshot')`)
	}
	session, pauser := pgtest.Connect(t, node.URL), pgtest.Connect(t, node.URL)
	send := func(sql string) {
		var output strings.Builder
		if err := sendScript(t, session, sql, &output); err != nil {
			assert.Contains(t, []string{pgerrcode.SerializationFailure, pgerrcode.DivisionByZero, pgerrcode.QueryCanceled}, sqlstate.GetCode(err), "%s: %v", sql, err)
		}
		for value := range strings.FieldsSeq(output.String()) {
			seen[value] = true
		}
	}
	var hasFenceEnded atomic.Bool
	var background sync.WaitGroup
	f.beforeSwap = func() {
		_, err := pauser.Exec(t.Context(), `SELECT pg_advisory_lock(1)`)
		require.NoError(t, err)
		waitForReplay()
		send(reader.before)
		background.Go(func() {
			send(reader.paused)
			for isLocked := false; reader.locked != "" && !isLocked && !hasFenceEnded.Load(); {
				assert.NoError(t, pauser.QueryRow(t.Context(), `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'accounts'::regclass AND mode = 'AccessExclusiveLock')`).Scan(&isLocked))
			}
			send(reader.locked)
		})
		if reader.paused != "" {
			onNode.waitUntil(`EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 1 AND NOT granted)`)
		}
		f.afterFence = func() {
			waitForReplay()
			if hasFenceEnded.Store(true); reader.locked != "" {
				background.Wait()
			}
			require.NoError(t, pauser.Close(t.Context()))
			background.Wait()
			send(reader.after)
			require.NoError(t, session.Close(t.Context()))
		}
	}
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	require.True(t, hasFenceEnded.Load())
	return seen
}

// sendScript sends sql in one message, and writes every value that comes back to output.
func sendScript(t *testing.T, connection *pgx.Conn, sql string, output *strings.Builder) error {
	frontend := connection.PgConn().Frontend()
	frontend.SendQuery(&pgproto3.Query{String: sql})
	for failure := frontend.Flush(); ; {
		message, err := connection.PgConn().ReceiveMessage(t.Context())
		switch message := message.(type) {
		case *pgproto3.DataRow:
			fmt.Fprintf(output, "%s\n", bytes.Join(message.Values, []byte(" ")))
		case *pgproto3.CopyData:
			output.Write(message.Data)
		case *pgproto3.ErrorResponse:
			failure = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery, nil:
			return errors.Join(failure, err)
		}
	}
}

func TestReaderThatReleasedItsLockSeesOneState(t *testing.T) {
	t.Parallel()
	for nodeIndex, nodeName := range []string{"primary", "standby"} {
		t.Run(nodeName, func(t *testing.T) {
			t.Parallel()
			f, cluster := startLeaderOfCluster(t, 1, fmt.Sprintf(trappingSQL, "VOLATILE"))
			node := []*pgtest.Database{cluster.Primary.Database, cluster.Standbys[0].Database}[nodeIndex]
			for name, reader := range releasingReaders {
				assert.Len(t, f.landBesideReader(node, reader), 1, name)
			}
			f.Exec(t, `ALTER FUNCTION read_and_release STABLE`)
			assert.Len(t, f.landBesideReader(node, releasingReader{paused: `SELECT read_and_release(), (` + pauseSQL + `), read_points()`}), 1, "READ COMMITTED")

			f.Exec(t, `ALTER FUNCTION read_and_release VOLATILE`)
			f.allowOldSnapshots()
			// A standby's replay can stop before the swap, if pruning conflicts with the reader's snapshot.
			stateCount := 0
			for attempt := 0; attempt < 5 && stateCount != 2; attempt++ {
				stateCount = len(f.landBesideReader(node, releasingReaders["idle"]))
			}
			assert.Equal(t, 2, stateCount, "the test cannot detect two states")
		})
	}
}

// Some statement of each kind holds a snapshot at almost every moment.
func TestOverlappingStatementsDoNotStarveTheSwap(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 1, "")
	var isStopped atomic.Bool
	var running sync.WaitGroup
	for _, url := range []string{f.AppURL, cluster.Standbys[0].URL} {
		for _, sql := range []string{
			`SELECT pg_sleep(0.3)`, `SELECT pg_sleep(0.2)`, `BEGIN; SELECT count(*), pg_sleep(0.002) FROM pg_class; COMMIT`,
			`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_sleep(0.001); SELECT pg_sleep(0.002); COMMIT`,
		} {
			connection := pgtest.Connect(t, url)
			running.Go(func() {
				for !isStopped.Load() {
					_, err := connection.Exec(t.Context(), sql)
					assert.NoError(t, err)
				}
			})
		}
	}
	defer running.Wait()
	defer isStopped.Store(true)
	f.requireLanded(f.newLanding(f.submit(addPoint)))
}

func TestStandbyWithReadersDelaysTheSwapOnlyWhileItStreams(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 2, "")
	standby := cluster.Standbys[1]
	(&fixture{Database: &installtest.Database{Database: standby.Database}, t: t}).waitUntil(`EXISTS (SELECT FROM pg_roles WHERE rolname = 'pgland')
		AND to_regproc('pgland_shadow.list_open_snapshots') IS NOT NULL`)
	_, err := standby.Connect(t).Exec(t.Context(), `SELECT pg_wal_replay_pause()`)
	require.NoError(t, err)
	f.stager.Config.SnapshotTimeout = duration.Duration(3 * time.Second)
	refusal, _ := f.requireRefused(f.newLanding(f.submit(addPoint)), model.ReasonContention)
	assert.Contains(t, refusal.Message, "queries run there, and its replay is behind")

	f.stager.Config.SnapshotTimeout = duration.Duration(testTimeout)
	current := f.newLanding(f.submit(addPoint))
	f.afterProgress = func(progress string) {
		if strings.Contains(progress, "its replay is behind") {
			standby.Kill(t)
			f.afterProgress = nil
		}
	}
	f.requireLanded(current)
}

// The first standby delays the swap until the second, which refused pgland's
// connection, has started and has a reader too.
func TestStandbyThatHasJustStartedIsAskedAgain(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 2, "")
	first, second := cluster.Standbys[0], cluster.Standbys[1]
	for _, standby := range cluster.Standbys {
		(&fixture{Database: &installtest.Database{Database: standby.Database}, t: t}).waitUntil(`EXISTS (SELECT FROM pg_roles WHERE rolname = 'pgland')
			AND to_regproc('pgland_shadow.list_open_snapshots') IS NOT NULL`)
	}
	second.Stop(t)
	callOn := func(standby *pgtest.Node, function string) {
		_, err := standby.Connect(t).Exec(t.Context(), `SELECT `+function)
		require.NoError(t, err)
	}
	callOn(first, `pg_wal_replay_pause()`)
	current := f.newLanding(f.submit(addPoint))
	hasStarted, wasAwaited := false, false
	f.afterProgress = func(progress string) {
		if !hasStarted && strings.Contains(progress, "its replay is behind") {
			hasStarted = true
			second.Start(t)
			callOn(second, `pg_wal_replay_pause()`)
			callOn(first, `pg_wal_replay_resume()`)
		} else if strings.Contains(progress, fmt.Sprintf(":%d, ", second.Instance.Port)) {
			wasAwaited = true
			callOn(second, `pg_wal_replay_resume()`)
		}
	}
	f.requireLanded(current)
	assert.True(t, wasAwaited)
}
