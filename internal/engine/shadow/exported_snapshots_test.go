package shadow_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	exportSnapshotSQL   = `SELECT pg_export_snapshot()`
	cachePlanSQL        = `PREPARE cached AS SELECT count(*) FROM accounts; EXECUTE cached`
	exportDefinitionSQL = `SELECT pg_get_functiondef('pg_export_snapshot'::regproc)`
)

func executeCachedPlan(t *testing.T, importer *pgx.Conn, snapshotName string) error {
	_, err := importer.Exec(t.Context(), `BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '`+snapshotName+`'; EXECUTE cached`)
	return err
}

// The export follows the swap's last survey of the nodes.
func TestPlanIsNotCachedWhileAnOlderSnapshotIsExported(t *testing.T) {
	f := newFixture(t, "")
	var snapshotName string
	f.landBeside(addPoint, func() { snapshotName = pgtest.QueryValue[string](t, beginBareSnapshot(t, f.AppURL), exportSnapshotSQL) })
	importer := pgtest.Connect(t, f.AppURL)
	pgtest.Execute(t, importer, cachePlanSQL)
	err := executeCachedPlan(t, importer, snapshotName)
	require.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(err), err)
}

// A plan that is cached after the swap does not evaluate the guard again, so no older snapshot may be exported then.
func TestSnapshotFromBeforeTheSwapCannotBeExportedAfterIt(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 1, "")
	originalDefinition := f.queryText(exportDefinitionSQL)
	statements := []string{
		exportSnapshotSQL, `SELECT * FROM pg_catalog.pg_export_snapshot()`, `EXECUTE export`, `DO 'DECLARE name text := pg_export_snapshot(); BEGIN END'`, `FETCH export`,
	}
	var exporters []*pgx.Conn
	for _, node := range []*pgtest.Node{cluster.Primary, cluster.Standbys[0]} {
		for range statements {
			exporter := node.Connect(t)
			pgtest.Execute(t, exporter, `PREPARE export AS `+exportSnapshotSQL+`; EXECUTE export`)
			exporters = append(exporters, exporter)
		}
	}
	f.beforeSwap = func() {
		f.waitForReplay(cluster.Standbys[0])
		for index, exporter := range exporters {
			beginSQL := `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM pgland_shadow.jobs, to_regclass('pgland_shadow.swapped_1')`
			if statements[index%len(statements)] == `FETCH export` {
				beginSQL = `BEGIN; DECLARE export CURSOR FOR ` + exportSnapshotSQL
			}
			pgtest.Execute(t, exporter, beginSQL)
		}
	}
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	f.stop()
	f.onNode(cluster.Standbys[0]).waitUntil(`(` + readPointsSQL + `) = 1`)
	for index, exporter := range exporters {
		sql := statements[index%len(statements)]
		err := sendScript(t, exporter, sql, &strings.Builder{})
		assert.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(err), "%s: %v", sql, err)
		require.NoError(t, exporter.Close(t.Context()))
	}

	exporter, importer := beginBareSnapshot(t, f.AppURL), pgtest.Connect(t, f.AppURL)
	pgtest.Execute(t, importer, cachePlanSQL)
	require.NoError(t, executeCachedPlan(t, importer, pgtest.QueryValue[string](t, exporter, exportSnapshotSQL)), "a snapshot from after the swap")
	pgtest.Execute(t, importer, `COMMIT`)
	pgtest.Execute(t, exporter, `COMMIT`)
	startLeader(t, f.Database, cluster.GetRoleURL(install.ServiceRole, installtest.Password)).waitForCleanup()
	assert.Equal(t, originalDefinition, f.queryText(exportDefinitionSQL))
}

func TestExportWorksAfterARemovalThatPrecedesTheCleanup(t *testing.T) {
	t.Parallel()
	for _, usesUninstall := range []bool{true, false} {
		f, _ := startLeaderOfCluster(t, 0, "")
		originalDefinition := f.queryText(exportDefinitionSQL)
		require.NoError(t, f.landAndStop(addPoint).Close(t.Context()))
		if usesUninstall {
			f.declareNoIncrementalReaders()
			require.NoError(t, install.Uninstall(t.Context(), f.AdminURL, true))
			assert.Equal(t, originalDefinition, f.queryText(exportDefinitionSQL))
		} else {
			f.Exec(t, `SET event_triggers = off; DROP SCHEMA pgland_shadow CASCADE`)
		}
		assert.NotEmpty(t, pgtest.QueryValue[string](t, pgtest.Connect(t, f.AppURL), exportSnapshotSQL))
	}
}

// The WAL sender is stopped from before the slot's consistent point, which precedes the swap, until the plan is cached.
func TestPlanIsNotCachedWhileAReplicationSlotIsCreated(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, "")
	sender, err := pgconn.Connect(t.Context(), f.AdminURL+"&replication=database")
	require.NoError(t, err)
	defer sender.Close(t.Context())
	var creation *pgconn.MultiResultReader
	resumeSender := func() { _ = syscall.Kill(int(sender.PID()), syscall.SIGCONT) } // The sender may have exited.
	defer resumeSender()
	f.beforeAttempt = func() {
		writer := f.Connect(t)
		pgtest.Execute(t, writer, `BEGIN; SELECT pg_current_xact_id()`)
		creation = sender.Exec(t.Context(), `CREATE_REPLICATION_SLOT created LOGICAL pgoutput (SNAPSHOT 'export')`)
		f.waitUntil(fmt.Sprintf(`pg_blocking_pids(%d) <> '{}'`, sender.PID()))
		require.NoError(t, syscall.Kill(int(sender.PID()), syscall.SIGSTOP))
		pgtest.Execute(t, writer, `COMMIT; SELECT pg_log_standby_snapshot()`)
	}
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	importer := pgtest.Connect(t, f.AppURL)
	pgtest.Execute(t, importer, cachePlanSQL)
	resumeSender()
	results, err := creation.ReadAll()
	require.NoError(t, err)
	err = executeCachedPlan(t, importer, string(results[0].Rows[0][2]))
	require.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(err), err)
}
