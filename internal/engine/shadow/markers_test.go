package shadow_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	// pauseSQL waits while the test holds advisory lock 1.
	pauseSQL      = `SELECT pg_advisory_xact_lock_shared(1)`
	readPointsSQL = `SELECT points FROM accounts WHERE id = 1`
	copyPointsSQL = `COPY accounts (points) TO STDOUT`
	releasingSQL  = `BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s; ` + readPointsSQL + `; ROLLBACK TO s`
	tryCastSQL    = `CREATE FUNCTION try_cast(value text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN value::int; EXCEPTION WHEN OTHERS THEN RETURN NULL; END';`
	trappingSQL   = `CREATE FUNCTION read_and_release() RETURNS bigint LANGUAGE plpgsql %s AS $$
		DECLARE seen bigint; BEGIN BEGIN seen := (` + readPointsSQL + `); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN NULL; END; RETURN seen; END $$;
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

// startLeaderOfCluster returns a leader that knows every node.
func startLeaderOfCluster(t *testing.T, standbyCount int, extraSchemaSQL string) (*fixture, *pgtest.Cluster) {
	t.Helper()
	cluster := pgtest.NewCluster(t, standbyCount)
	database := installtest.InstallInto(t, cluster.Primary.Database, schemaSQL+extraSchemaSQL)
	return startLeader(t, database, cluster.GetRoleURL(install.ServiceRole, installtest.Password)), cluster
}

// landBesideReader returns the values of points that reader saw on node. A standby's replay stops before
// the swap if pruning conflicts with the reader's snapshot. Such a landing tests nothing, so another follows.
func (f *fixture) landBesideReader(node *pgtest.Database, reader releasingReader) map[string]bool {
	const fileSQL = `(SELECT relfilenode FROM pg_class WHERE oid = 'accounts'::regclass)`
	t, seen := f.t, map[string]bool{}
	hasReplayedSwap := false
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
			assert.Contains(t, []string{pgerrcode.SerializationFailure, pgerrcode.DivisionByZero, pgerrcode.InternalError}, sqlstate.GetCode(err), "%s: %v", sql, err)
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
			hasReplayedSwap = onNode.queryText(fileSQL) == f.queryText(fileSQL)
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
	if !hasReplayedSwap && len(seen) <= 1 {
		t.Log("the replay stopped before the swap")
		return f.landBesideReader(node, reader)
	}
	return seen
}

// sendScript sends sql in one message, and writes the values of each statement that succeeds to output.
func sendScript(t *testing.T, connection *pgx.Conn, sql string, output *strings.Builder) error {
	frontend := connection.PgConn().Frontend()
	frontend.SendQuery(&pgproto3.Query{String: sql})
	var pending bytes.Buffer
	for failure := frontend.Flush(); ; {
		message, err := connection.PgConn().ReceiveMessage(t.Context())
		switch message := message.(type) {
		case *pgproto3.DataRow:
			fmt.Fprintf(&pending, "%s\n", bytes.Join(message.Values, []byte(" ")))
		case *pgproto3.CopyData:
			pending.Write(message.Data)
		case *pgproto3.CommandComplete:
			output.Write(pending.Next(pending.Len()))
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
			seen := f.landBesideReader(node, releasingReader{paused: `SELECT read_and_release(), (` + pauseSQL + `), read_points()`})
			assert.LessOrEqual(t, len(seen), 1, "READ COMMITTED saw %v", seen)

			f.Exec(t, `ALTER FUNCTION read_and_release VOLATILE`)
			f.Exec(t, `CREATE OR REPLACE FUNCTION pgland_shadow.activate_markers(job bigint) RETURNS void LANGUAGE sql AS ''`)
			f.waitForCleanup()
			assert.Len(t, f.landBesideReader(node, releasingReaders["idle"]), 2, "the test cannot detect two states")
		})
	}
}

// The leader has stopped, and the standby learns of the swap only afterwards.
func TestCopyFailsOnAStandbyThatReplaysTheSwapLater(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 2, "")
	standby := cluster.Standbys[1]
	var reader *pgx.Conn
	f.beforeSwap = func() {
		f.waitForReplay(standby)
		reader = standby.Connect(t)
		pgtest.Execute(t, reader, releasingSQL)
		standby.Pause(t)
	}
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	f.stop()
	standby.Resume(t)
	f.onNode(standby).waitUntil(`(` + readPointsSQL + `) = 1`)
	require.Equal(t, pgerrcode.InternalError, sqlstate.GetCode(sendScript(t, reader, copyPointsSQL, &strings.Builder{})))
}

// The change empties one partition, changes the second, and leaves the third empty. A customer replaces the fourth's rows.
func TestEveryLeafHasAMarker(t *testing.T) {
	t.Parallel()
	for _, usesMirror := range []bool{false, true} {
		t.Run(fmt.Sprint("mirror ", usesMirror), func(t *testing.T) {
			f := startScenario(t, scenario{schema: `CREATE DOMAIN amount AS int NOT NULL;
				CREATE FUNCTION require_value(value int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN ASSERT value IS NOT NULL; RETURN value; END';
				CREATE TABLE items (id int PRIMARY KEY, value amount) PARTITION BY RANGE (id); CREATE INDEX ON items (require_value(value));
				CREATE TABLE emptied PARTITION OF items FOR VALUES FROM (0) TO (100); CREATE TABLE changed PARTITION OF items FOR VALUES FROM (100) TO (200);
				CREATE TABLE unused PARTITION OF items FOR VALUES FROM (200) TO (300); CREATE TABLE replaced PARTITION OF items FOR VALUES FROM (300) TO (400);
				INSERT INTO items SELECT i, i FROM generate_series(0, 300) i WHERE i NOT BETWEEN 200 AND 299;`})
			if usesMirror {
				f.requireMirror()
			}
			reader := pgtest.Connect(t, f.AppURL)
			var replaceRows func()
			replaceRows = func() {
				f.write(`WITH deleted AS (DELETE FROM replaced RETURNING *) INSERT INTO replaced SELECT id + 1, value FROM deleted`)
				pgtest.Execute(t, reader, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT; SAVEPOINT s`)
				f.afterFence = func() {
					if f.queryText(`EXISTS (TABLE emptied)`) == "true" {
						pgtest.Execute(t, reader, `ROLLBACK`)
						f.beforeSwap = replaceRows
					}
				}
			}
			f.beforeSwap = replaceRows
			f.requireLanded(f.newLanding(f.submit(`DELETE FROM items WHERE value < 150`)))
			for _, leaf := range []string{"emptied", "changed", "replaced"} {
				err := sendScript(t, reader, `ROLLBACK TO s; COPY `+leaf+` (id) TO STDOUT`, &strings.Builder{})
				assert.Equal(t, pgerrcode.InternalError, sqlstate.GetCode(err), leaf)
			}
			pgtest.Execute(t, reader, `ROLLBACK`)
			f.requireLanded(f.newLanding(f.submit(incrementSQL)))
			f.waitForCleanup()
			assert.Equal(t, "51", f.queryText(`SELECT count(items) FROM items`))
			assert.Equal(t, "3", f.queryText(`SELECT relnatts FROM pg_class WHERE relname = 'changed'`), "the second swap reuses the dropped column")
			f.Exec(t, `ALTER TABLE items ADD added int DEFAULT 7`)
			assert.Equal(t, "357", f.queryText(`SELECT sum(added) FROM items`))
			f.requireValidIndexes()
		})
	}
}
