package shadow_test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// This is expected to fail: each command reads the marker, and the marker's column stays after the cleanup.
func TestSwapLeavesNoMarkerThatCommandsCanObserve(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, "")
	const countDroppedSQL = `SELECT count(*) FROM pg_attribute WHERE attrelid = 'accounts'::regclass AND attisdropped`
	require.Equal(t, "1", f.queryText(countDroppedSQL))
	reader, admin := f.landAndStop(addPoint), f.Connect(t)
	requireMarkerError := func(err error) {
		require.Equal(t, pgerrcode.InternalError, sqlstate.GetCode(err), err)
		require.ErrorContains(t, err, "unsupported byval length: 3")
	}
	for _, sql := range []string{`VACUUM FULL accounts`, `CLUSTER accounts USING accounts_pkey`} {
		requireMarkerError(sendScript(t, admin, sql, &strings.Builder{}))
	}
	requireMarkerError(sendScript(t, reader, copyPointsSQL, &strings.Builder{}))
	require.NoError(t, reader.Close(t.Context()))
	startLeader(t, f.Database, f.ServiceURL).waitForCleanup()
	require.Equal(t, "2", f.queryText(countDroppedSQL))
	t.Skip("expected failure: VACUUM FULL, CLUSTER and COPY failed with XX000, and the table keeps a dropped column")
}

// This is expected to fail: the statement has its function's row descriptor, and no lock on the table, when the swap adds the marker's column.
func TestFunctionThatReturnsARowSpansTheFirstSwap(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION wait_for_id() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN 1; END';
		CREATE FUNCTION deposit(account_id int) RETURNS accounts LANGUAGE sql SECURITY DEFINER AS 'UPDATE accounts SET balance = balance + 1 WHERE id = account_id RETURNING *'`)
	pauser := f.Connect(t)
	customer := pgtest.Connect(t, f.AppURL)
	var call *pgconn.MultiResultReader
	f.beforeSwap = func() {
		pgtest.Execute(t, pauser, `SELECT pg_advisory_lock(1)`)
		call = customer.PgConn().Exec(t.Context(), `SELECT * FROM deposit(wait_for_id())`)
		f.waitUntil(`EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory')`)
	}
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	require.NoError(t, pauser.Close(t.Context()))
	err := call.Close()
	require.Equal(t, pgerrcode.DatatypeMismatch, sqlstate.GetCode(err), err)
	t.Skip("expected failure: the call failed, as it does beside ADD COLUMN")
}

// exportSnapshotByFastPath calls pg_export_snapshot as libpq's PQfn does, and so without a plan.
func exportSnapshotByFastPath(t *testing.T, exporter *pgx.Conn) (snapshotName string) {
	functionOID := pgtest.QueryValue[uint32](t, exporter, `SELECT 'pg_export_snapshot'::regproc::oid`)
	frontend := exporter.PgConn().Frontend()
	frontend.Send(&pgproto3.FunctionCall{Function: functionOID})
	require.NoError(t, frontend.Flush())
	for {
		message, err := exporter.PgConn().ReceiveMessage(t.Context())
		require.NoError(t, err)
		switch message := message.(type) {
		case *pgproto3.FunctionCallResponse:
			snapshotName = string(message.Result)
		case *pgproto3.ErrorResponse:
			require.NoError(t, pgconn.ErrorResponseToPgError(message))
		case *pgproto3.ReadyForQuery:
			return snapshotName
		}
	}
}

// This is expected to fail: neither the export nor the importer's cached plan evaluates a guard.
func TestSnapshotExportedByFastPathShowsOneState(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, "")
	exporter := f.landAndStop(addPoint + `INSERT INTO audit_log (account_id) VALUES (1)`)
	importer := pgtest.Connect(t, f.AppURL)
	pgtest.Execute(t, importer, `PREPARE cached AS SELECT concat_ws(' ', sum(points), (SELECT count(*) FROM audit_log)) FROM accounts`)
	require.Equal(t, "5000 1", pgtest.QueryValue[string](t, importer, `EXECUTE cached`))
	pgtest.Execute(t, importer, `BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '`+exportSnapshotByFastPath(t, exporter)+`'`)
	var output strings.Builder
	require.NoError(t, sendScript(t, importer, `EXECUTE cached`, &output))
	require.NotContains(t, []string{"0 0\n", "5000 1\n"}, output.String())
	t.Skipf("expected failure: the importer saw a part of the landing: %q", output.String())
}

// This is expected to fail: both readers begin after the swap's last survey of the standby, and outlast
// the replay gate. The replay then locks one table and waits for the other.
func TestStandbyReadersThatOutlastTheReplayGateDoNotDeadlock(t *testing.T) {
	f, cluster := startLeaderWithStandby(t)
	standby := cluster.Standbys[0]
	readers := []*pgx.Conn{standby.Connect(t), standby.Connect(t)}
	tableNames := []string{"accounts", "markers"}
	f.beforeSwap = func() {
		f.waitForReplay(standby)
		for index, reader := range readers {
			pgtest.Execute(t, reader, `BEGIN; LOCK `+tableNames[index]+` IN ACCESS SHARE MODE`)
		}
	}
	f.requireLanded(f.newLanding(f.submit(markedChange)))
	f.queryText(`pg_logical_emit_message(false, 'test', '', true)`)
	onStandby := f.onNode(standby)
	const awaitedTableSQL = `SELECT min(relation::regclass::text) FROM pg_locks WHERE NOT granted AND relation IN ('accounts'::regclass, 'markers'::regclass)`
	onStandby.waitUntil(`(` + awaitedTableSQL + `) IS NOT NULL`)
	first := slices.Index(tableNames, onStandby.queryText(awaitedTableSQL))
	second := 1 - first
	pgtest.Execute(t, readers[first], `COMMIT`)
	onStandby.waitUntil(`(` + awaitedTableSQL + `) = '` + tableNames[second] + `'`)
	_, err := readers[second].Exec(t.Context(), `SELECT FROM `+tableNames[first]+` LIMIT 1`)
	require.Equal(t, pgerrcode.DeadlockDetected, sqlstate.GetCode(err), err)
	t.Skip("expected failure: a reader on the standby lost a deadlock with the replay of the swap")
}

// This is expected to fail: the reader begins after the swap's last survey of the standby, whose replay then waits for it.
func TestLateStandbyReaderDelaysNoRemoteApplyCommit(t *testing.T) {
	f, cluster := startLeaderWithStandby(t)
	standby := cluster.Standbys[0]
	f.Exec(t, `ALTER ROLE app SET synchronous_commit = remote_apply`)
	reader := standby.Connect(t)
	f.beforeSwap = func() {
		f.waitForReplay(standby)
		pgtest.Execute(t, reader, `BEGIN; LOCK accounts IN ACCESS SHARE MODE`)
	}
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	writer := pgtest.Connect(t, f.AppURL)
	commit := writer.PgConn().Exec(t.Context(), remoteApplySQL)
	f.onNode(standby).waitUntil(`EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup' AND wait_event_type = 'Lock')`)
	f.waitUntil(fmt.Sprintf(`EXISTS (SELECT FROM pg_stat_activity WHERE pid = %d AND wait_event = 'SyncRep' AND query_start < now() - interval '1s')`, writer.PgConn().PID()))
	pgtest.Execute(t, reader, `COMMIT`)
	require.NoError(t, commit.Close())
	t.Skip("expected failure: a commit on another table waited until the standby's reader had ended")
}

// This is expected to fail: pg_dump locks every table, and only a role that can read every row may lock the copies.
func TestRestrictedRoleDumpsTheSchemaDuringStaging(t *testing.T) {
	f := newFixture(t, `CREATE TABLE documents (id int PRIMARY KEY); ALTER TABLE documents ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	dumpSchema := func() ([]byte, error) {
		return exec.CommandContext(t.Context(), f.Instance.Binaries.GetPath("pg_dump"), "--schema-only", "--dbname", f.AppURL).CombinedOutput()
	}
	output, err := dumpSchema()
	require.NoError(t, err, "%.500s", output)
	f.stage(f.submit(addPoint))
	output, err = dumpSchema()
	require.Error(t, err)
	require.Contains(t, string(output), "permission denied")
	t.Skip("expected failure: the dump of the schema fails on the tables of a large change")
}
