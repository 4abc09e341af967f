package shadow_test

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// restoreDump restores a full dump of the database into a new one, and returns that and pg_restore's error.
func (f *fixture) restoreDump(arguments ...string) (*pgtest.Database, error) {
	path := filepath.Join(f.t.TempDir(), "dump")
	require.NoError(f.t, exec.CommandContext(f.t.Context(), f.Instance.Binaries.GetPath("pg_dump"), "--format=custom", "--file="+path, f.AdminURL).Run())
	restored := pgtest.NewDatabase(f.t)
	output, err := exec.CommandContext(f.t.Context(), f.Instance.Binaries.GetPath("pg_restore"), append(arguments, "--dbname="+restored.URL, path)...).CombinedOutput()
	f.t.Logf("%.500s", output)
	return restored, err
}

func TestDumpOfAStagedJobCanBeRestored(t *testing.T) {
	f := newFixture(t, eventsSQL+`CREATE TABLE future_events PARTITION OF events FOR VALUES FROM (5000) TO (9000);`)
	current := f.stage(f.submit(addPoint + `UPDATE events SET amount = 1`))
	_, err := f.restoreDump("--single-transaction")
	require.NoError(t, err)
	f.requireLanded(current)
}

func TestOwnerCanWriteAfterRestoringADumpOfAStagedJob(t *testing.T) {
	f := newFixture(t, "")
	current := f.stage(f.submit(addPoint))
	path := filepath.Join(t.TempDir(), "dump")
	require.NoError(t, exec.CommandContext(t.Context(), f.Instance.Binaries.GetPath("pg_dump"), "--format=custom", "--file="+path, f.AdminURL).Run())
	f.requireLanded(current)

	restored := pgtest.NewDatabase(t)
	pgtest.Execute(t, restored.Connect(t), `DO $$ BEGIN EXECUTE format('ALTER DATABASE %I OWNER TO `+installtest.AppRole+`', current_database()); END $$`)
	ownerURL := restored.GetRoleURL(installtest.AppRole, installtest.Password)
	// pg_restore reports the objects that need a superuser.
	require.Error(t, exec.CommandContext(t.Context(), f.Instance.Binaries.GetPath("pg_restore"), "--dbname="+ownerURL, path).Run())
	tag, err := pgtest.Connect(t, ownerURL).Exec(t.Context(), `UPDATE accounts SET points = points + 1 WHERE id = 1`)
	require.NoError(t, err)
	assert.EqualValues(t, 1, tag.RowsAffected())
}

func TestTableDumpOfAStagedJobOmitsItsTrigger(t *testing.T) {
	f := newFixture(t, "")
	current := f.stage(f.submit(addPoint + `UPDATE ledger SET amount = amount + 1`))
	output, err := exec.CommandContext(t.Context(), f.Instance.Binaries.GetPath("pg_dump"), "--schema-only", "--table=accounts", "--table=ledger*", f.AdminURL).Output()
	require.NoError(t, err)
	f.requireLanded(current)
	require.Contains(t, string(output), "CREATE TRIGGER touch")
	require.NotContains(t, string(output), "pgland_shadow")
}

// A copy without rows has a placeholder, which violates its constraints.
func TestDumpOfAStagedJobThatEmptiesAPartitionCanBeRestored(t *testing.T) {
	f := newFixture(t, eventsSQL)
	current := f.stage(f.submit(`DELETE FROM events WHERE id < 2000`))
	require.Equal(t, "true", f.queryText(`EXISTS (SELECT FROM pgland_shadow.relations WHERE kind = 'placeholder')`))
	restored, err := f.restoreDump("--single-transaction")
	require.NoError(t, err)
	assert.Equal(t, f.queryText(`SELECT count(*) FROM events`), pgtest.QueryValue[string](t, restored.Connect(t), `SELECT count(*)::text FROM events`))
	f.requireLanded(current)
	f.waitForCleanup()
	assert.Empty(t, f.queryText(`SELECT extconfig FROM pg_extension WHERE extname = 'plpgsql'`))
}

// The partition has no marker, because it was empty when the barrier passed.
func TestFirstRowOfAPartitionDelaysTheSwapUntilItIsMarked(t *testing.T) {
	f := newFixture(t, eventsSQL+`CREATE TABLE future_events PARTITION OF events FOR VALUES FROM (5000) TO (9000);`)
	f.beforeSwap = func() {
		f.write(`INSERT INTO events VALUES (5000, 0)`)
		f.afterFence = func() { assert.Equal(t, "0", f.queryText(`SELECT sum(amount) FROM events`)) }
	}
	f.requireLanded(f.newLanding(f.submit(`UPDATE events SET amount = amount + 1`)))
	assert.Equal(t, "4501", f.queryText(`SELECT sum(amount) FROM events`))
}

func TestGuardInARestoredDumpIsInactive(t *testing.T) {
	f := newFixture(t, "")
	f.landAndStop(addPoint)
	restored, err := f.restoreDump("--no-privileges")
	require.NoError(t, err)
	assert.Equal(t, accountCount, pgtest.QueryValue[int](t, pgtest.Connect(t, restored.GetRoleURL(installtest.AppRole, installtest.Password)), `SELECT count(*) FROM accounts`))
}

func TestUninstallWaitsForSnapshotsThatAreOlderThanASwap(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, "")
	reader := f.landAndStop(addPoint)
	f.declareNoIncrementalReaders()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.Error(t, install.Uninstall(ctx, f.AdminURL, true))
	_, err := reader.Exec(t.Context(), readPointsSQL)
	require.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(err), err)
}

// The old rows have a value in a dropped column, and none in a column that was added with a default.
func TestReplacedTableCanBeRead(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `ALTER TABLE items DROP value, ADD points int NOT NULL DEFAULT 7;`})
	f.landAndStop(`UPDATE items SET points = points + 1`)
	assert.Equal(t, "n9 7", f.queryText(`SELECT note || ' ' || points FROM `+f.getOwnName("items")+` WHERE id = 9`))
}

// A repair deletes the marked row from the copy, also for an update if the table has a unique column that the change assigns.
func TestDumpCanBeRestoredAfterWritesOfTheMarkedRow(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]string{
		"delete":      `DELETE FROM items WHERE id = %s`,
		"update":      `UPDATE items SET note = note || '!' WHERE id = %s`,
		"large round": `UPDATE items SET note = note || '!' WHERE id = %s OR id <= 3000`,
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: itemsSQL + `ALTER TABLE items ADD UNIQUE (value);`})
			current := f.stage(f.submit(`UPDATE items SET value = -value`))
			for range 5 {
				f.write(fmt.Sprintf(write, f.queryText(`SELECT id FROM `+f.getOwnName("items")+` WHERE pgland_marker = 1`)))
				_, err := current.Prepare(t.Context())
				require.NoError(t, err)
				require.Equal(t, "{1}", f.queryText(`SELECT array_agg(pgland_marker) FROM `+f.getOwnName("items")+` WHERE pgland_marker IS NOT NULL`))
			}
			_, err := f.restoreDump("--single-transaction")
			require.NoError(t, err)
			reader := beginBareSnapshot(t, f.AppURL)
			f.requireLanded(current)
			assert.Equal(t, pgerrcode.InternalError, sqlstate.GetCode(sendScript(t, reader, `COPY items (id) TO STDOUT`, &strings.Builder{})))
		})
	}
}

func TestRowIsMarkedUnderTheSearchPathOfTheProposal(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `
		CREATE FUNCTION trim_text(value text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT btrim(value)';
		CREATE FUNCTION normalize_note(value text) RETURNS text IMMUTABLE STRICT LANGUAGE plpgsql AS 'BEGIN RETURN trim_text(value); END';
		ALTER TABLE items ADD label text;
		CREATE UNIQUE INDEX ON items (normalize_note(label));`})
	f.requireLanded(f.stage(f.submit(`UPDATE items SET label = id`)))
}

// With --inserts, pg_dump reads each table through a cursor, after it has locked all of them.
func TestDumpOfAnotherTableWithInsertsDoesNotDelayTheSwap(t *testing.T) {
	f := newFixture(t, "")
	current := f.stage(f.submit(addPoint))
	dump := beginBareSnapshot(t, f.AppURL+"&application_name=pg_dump")
	for _, sql := range []string{`DECLARE _pg_dump_cursor CURSOR FOR SELECT * FROM ONLY markers`, `FETCH 100 FROM _pg_dump_cursor`} {
		pgtest.Execute(t, dump, sql)
		require.Empty(t, f.queryText(`pgland_shadow.find_starting_dump()`), sql)
	}
	f.requireLanded(current)
}

func TestTablesOfAJobOutlastADumpThatHasYetToLockThem(t *testing.T) {
	f := newFixture(t, "")
	startCleanup, laterID := f.landWithoutCleanup(addPoint)
	dump := beginBareSnapshot(t, f.AppURL+"&application_name=pg_dump")
	cleanup := pgtest.Connect(t, f.ServiceURL)
	pgtest.Execute(t, cleanup, `SELECT pgland_shadow.detach_job(1)`)
	_, err := cleanup.Exec(t.Context(), `SELECT pgland_shadow.drop_job(1)`)
	require.ErrorContains(t, err, "pg_dump")
	f.Exec(t, `SET session_replication_role = replica; UPDATE pgland.verdicts SET decided_at = decided_at - interval '1 hour'`)
	leader := startCleanup()
	f.waitUntil(`NOT EXISTS (SELECT FROM accounts WHERE xmin::text::bigint < ` + laterID + `)`)
	assert.Equal(t, "true", f.queryText(`to_regclass('pgland_shadow.barrier_1') IS NOT NULL`))
	require.NoError(t, dump.Close(t.Context()))
	leader.waitForCleanup()
}
