package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

// pg_upgrade fails unless this is 0.
const countMisnamedToastRelationsSQL = `SELECT count(*) FROM pg_class c JOIN pg_index ON indrelid = c.reltoastrelid WHERE c.oid >= 16384 AND c.relpersistence <> 't'
	AND (indrelid::regclass::text, indexrelid::regclass::text) <> ('pg_toast.pg_toast_' || c.oid, 'pg_toast.pg_toast_' || c.oid || '_index')`

func TestToastTablesKeepTheNamesOfTheirTables(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, "")
	current := f.stage(f.submit(addPoint))
	assert.Equal(t, "0", f.queryText(countMisnamedToastRelationsSQL), "during staging")
	f.beforeSwap = func() { beginBareSnapshot(t, f.AdminURL) }
	f.requireLanded(current)
	require.Equal(t, "1", f.queryText(`SELECT count(*) FROM pgland_shadow.jobs`))
	assert.Equal(t, "0", f.queryText(countMisnamedToastRelationsSQL), "before the cleanup")
	assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM pg_constraint JOIN pg_class c ON c.oid = conindid WHERE contype = 'u' AND conname <> relname`),
		"pg_upgrade names an index after its constraint")
}

// A job of schema version 19 has neither a gate nor a guard.
func TestJobWithoutAGateIsRemoved(t *testing.T) {
	f := newFixture(t, "")
	f.stage(f.submit(addPoint))
	f.stop()
	f.Exec(t, `SET event_triggers = off; DROP TABLE pgland_shadow.gate_1; DROP FUNCTION pgland_shadow.guard_1 CASCADE`)
	pgtest.Execute(t, pgtest.Connect(t, f.ServiceURL), `SELECT pgland_shadow.detach_job(1)`)
	assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM pg_trigger WHERE tgname = 'pgland_shadow_1'`))
}

func TestLandingFiresNoEventTriggerAsASuperuser(t *testing.T) {
	f := newFixture(t, "")
	f.requireMirror()
	f.Exec(t, `CREATE FUNCTION reject_superuser() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN
			IF session_user <> current_user AND (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
				RAISE '% fired the event trigger in %', TG_TAG, current_query();
			END IF;
		END$$;
		CREATE EVENT TRIGGER reject_superuser ON ddl_command_start EXECUTE FUNCTION reject_superuser()`)
	f.requireLanded(f.newLanding(f.submit(addPoint)))
	f.waitForCleanup()
	assert.Equal(t, "1", f.getJobCount(), "no job has failed")
}

func TestVolumesIncludeTheDefaultTablespace(t *testing.T) {
	t.Parallel()
	f, _ := startLeaderOfCluster(t, 0, "")
	// With %n for %i, stat reports each directory as a file system of its own.
	f.Exec(t, `DO $$BEGIN EXECUTE replace(pg_get_functiondef('pgland_shadow.list_volumes'::regproc), '"%%i ', '"%%n '); END$$`)
	assert.Equal(t, []string{"base false", "pg_wal/. false"}, pgtest.QueryValue[[]string](t, pgtest.Connect(t, f.ServiceURL),
		`SELECT array_agg(split_part(identity, ' ', 3) || ' ' || holds_data ORDER BY identity) FROM pgland_shadow.list_volumes('{}')`))
}
