package install_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const countUnenrolledSQL = `SELECT count(*) FROM pgland.enrolment WHERE NOT is_enrolled OR coverage <> expected_coverage`

func TestNewTablesAreEnrolledByTheirCreation(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	customer, landing := pgtest.Connect(t, database.AppURL), database.Connect(t)
	for table, script := range map[string]string{
		"keyed":     `CREATE TABLE keyed (id int PRIMARY KEY)`,
		"late_key":  `CREATE TABLE late_key (id int); INSERT INTO late_key VALUES (1); UPDATE late_key SET id = 2; ALTER TABLE late_key ADD PRIMARY KEY (id)`,
		"copied":    `CREATE TABLE copied AS SELECT 1 AS id`,
		"selected":  `SELECT 1 AS id INTO selected`,
		"volatile":  `CREATE UNLOGGED TABLE volatile (id int)`,
		"dynamic":   `DO $$ BEGIN EXECUTE 'CREATE TABLE dynamic (id int)'; END $$`,
		"own.inner": `CREATE SCHEMA own CREATE TABLE "inner" (id int)`,
	} {
		pgtest.Execute(t, customer, script)
		assert.Zero(t, pgtest.QueryValue[int](t, customer, countUnenrolledSQL), script)
		requireGateOnlyAtCommit(t, customer, landing, `INSERT INTO `+table+` VALUES (7)`)
	}
}

func TestTableCanBecomeUnlogged(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE sessions (id int PRIMARY KEY); CREATE TABLE "Log" (id int); CREATE TABLE kept (id int PRIMARY KEY)`)
	customer := pgtest.Connect(t, database.AppURL)
	for _, test := range []struct{ script, expectedUnpublished string }{
		{`ALTER TABLE sessions SET UNLOGGED`, "public.sessions"},
		{`ALTER TABLE sessions SET LOGGED; alter table if exists only public."Log"` + "\n\tset unlogged;", `public."Log"`},
		{`ALTER TABLE "Log" SET LOGGED; DO $$ BEGIN EXECUTE format('ALTER TABLE %I SET UNLOGGED', 'sessions'); END $$`, "public.sessions"},
		{`ALTER TABLE sessions SET LOGGED; CREATE TABLE "Old log-1.a" (id int); ALTER TABLE "Old log-1.a" SET UNLOGGED`, `public."Old log-1.a"`},
		{`DROP TABLE "Old log-1.a"`, ""},
		{`ALTER TABLE sessions SET LOGGED -- not kept SET UNLOGGED`, ""},
		{`ALTER TABLE IF EXISTS missing.kept SET UNLOGGED`, ""},
	} {
		pgtest.Execute(t, customer, test.script)
		assert.Zero(t, pgtest.QueryValue[int](t, customer, countUnenrolledSQL), test.script)
		assert.Equal(t, test.expectedUnpublished,
			pgtest.QueryValue[string](t, customer, `SELECT coalesce(string_agg(table_name, ' '), '') FROM pgland.enrolment WHERE coverage = 'none'`))
	}
}

func TestTemporaryTableWithTheNameOfATypeBreaksNoCommand(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE sessions (id int PRIMARY KEY)`)
	for _, name := range []string{"record", "text", "oid", "name", "regclass", "jsonb"} {
		_, err := pgtest.Connect(t, database.AppURL).Exec(t.Context(), `CREATE TEMPORARY TABLE `+name+` (id int);
			ALTER TABLE sessions SET UNLOGGED; ALTER TABLE sessions SET LOGGED; UPDATE sessions SET id = id`)
		assert.NoError(t, err, name)
	}
}

func TestNoCatalogLoadsWhileOwnTriggersAreOff(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, gateSchemaSQL)
	for _, script := range []string{
		`ALTER EVENT TRIGGER pgland_ddl_end DISABLE; ALTER TABLE notes DISABLE TRIGGER ALL`,
		`ALTER EVENT TRIGGER pgland_drop ENABLE`,
		`ALTER TABLE pgland.gate_tickets DISABLE TRIGGER ALL`,
		`ALTER TABLE pgland.gate_tickets ENABLE TRIGGER ALL`,
		`DROP TRIGGER pgland_pass_gate ON pgland.ticket_view`,
	} {
		version := loadCatalog(t, database.RunnerURL).SchemaVersion
		database.Exec(t, script)
		_, err := catalog.Load(t.Context(), pgtest.Connect(t, database.RunnerURL))
		require.ErrorContains(t, err, "is disabled or missing", script)

		database.Install(t)
		assert.Greater(t, loadCatalog(t, database.RunnerURL).SchemaVersion, version, script)
		requireGateOnlyAtCommit(t, database.Connect(t), database.Connect(t), `SET LOCAL session_replication_role = replica; SELECT add_note()`)
	}
}

func TestWritesWithDisabledTriggersStillPassTheGate(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, gateSchemaSQL)
	customer, landing := pgtest.Connect(t, database.AppURL), database.Connect(t)
	requireGateOnlyAtCommit(t, customer, landing, `ALTER TABLE notes DISABLE TRIGGER ALL; SELECT add_note(); ALTER TABLE notes ENABLE TRIGGER ALL`)

	// Across transactions, proposals cannot use the table meanwhile.
	before := loadCatalog(t, database.RunnerURL)
	pgtest.Execute(t, customer, `ALTER TABLE notes DISABLE TRIGGER ALL`)
	disabled := loadCatalog(t, database.RunnerURL)
	assert.Greater(t, disabled.SchemaVersion, before.SchemaVersion)
	assert.False(t, disabled.FindTable("", "notes").IsEnrolled)
	pgtest.Execute(t, customer, `ALTER TABLE notes ENABLE TRIGGER ALL`)
	assert.True(t, loadCatalog(t, database.RunnerURL).FindTable("", "notes").IsEnrolled)
}

func TestSchemaChangesOfUnrelatedTablesDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	const script = `BEGIN; SET LOCAL lock_timeout = '5s';
		CREATE TABLE keyed_%[1]d (id int PRIMARY KEY); CREATE TABLE keyless_%[1]d AS SELECT 1 AS id;
		UPDATE old_%[1]d SET id = 2; ALTER TABLE old_%[1]d DROP CONSTRAINT old_%[1]d_pkey; UPDATE old_%[1]d SET id = 3;
		ALTER TABLE keyless_%[1]d ADD PRIMARY KEY (id); ALTER TABLE keyed_%[1]d SET UNLOGGED`
	database := installtest.NewDatabase(t, `CREATE TABLE old_1 (id int PRIMARY KEY); CREATE TABLE old_2 (id int PRIMARY KEY)`)
	first, second := pgtest.Connect(t, database.AppURL), pgtest.Connect(t, database.AppURL)
	pgtest.Execute(t, first, fmt.Sprintf(script, 1))
	pgtest.Execute(t, second, fmt.Sprintf(script, 2)+`; COMMIT`)
	pgtest.Execute(t, first, `COMMIT`)
	assert.Zero(t, pgtest.QueryValue[int](t, first, countUnenrolledSQL))
	const membersSQL = `SELECT string_agg(concat(pubname, ' ', tablename), ', ' ORDER BY pubname, tablename) FROM pg_publication_tables`
	assert.Equal(t, "pgland_keyed keyless_1, pgland_keyed keyless_2, pgland_keyless old_1, pgland_keyless old_2", pgtest.QueryValue[string](t, first, membersSQL))

	// The memberships have their dependencies, and leave none behind.
	pgtest.Execute(t, first, `DROP TABLE keyless_1, old_1`)
	assert.Equal(t, "2 4", pgtest.QueryValue[string](t, first, `
		SELECT concat((SELECT count(*) FROM pg_publication_rel), ' ', count(*)) FROM pg_depend WHERE classid = 'pg_publication_rel'::regclass`))
}

func TestExpressionOfAVirtualColumnCanChange(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	customer := pgtest.Connect(t, database.AppURL)
	if pgtest.QueryValue[int](t, customer, `SELECT current_setting('server_version_num')::int`) < 180000 {
		t.Skip("virtual generated columns need PostgreSQL 18")
	}
	pgtest.Execute(t, customer, `CREATE TABLE prices (id int PRIMARY KEY, net int, gross int GENERATED ALWAYS AS (net * 2) VIRTUAL) PARTITION BY HASH (id);
		CREATE TABLE part PARTITION OF prices FOR VALUES WITH (MODULUS 1, REMAINDER 0); INSERT INTO prices VALUES (1, 10)`)
	for _, table := range []string{"part", "prices"} {
		pgtest.Execute(t, customer, `ALTER TABLE `+table+` ALTER gross SET EXPRESSION AS (net * 3)`)
		assert.Zero(t, pgtest.QueryValue[int](t, customer, countUnenrolledSQL), table)
	}
	pgtest.Execute(t, customer, `CREATE TABLE fees (net int); ALTER TABLE fees ADD gross int GENERATED ALWAYS AS (net), ALTER gross SET EXPRESSION AS (net * 3)`)
	assert.Equal(t, 30, pgtest.QueryValue[int](t, customer, `SELECT gross FROM prices`))
}

func TestSchemaChangeFromAnOldSnapshotCannotBreakUpdates(t *testing.T) {
	t.Parallel()
	const (
		keyed   = `CREATE TABLE items (id int PRIMARY KEY);`
		dropKey = `ALTER TABLE items DROP CONSTRAINT items_pkey;`
		addKey  = `ALTER TABLE items ADD PRIMARY KEY (id);`
	)
	database := installtest.NewDatabase(t, "")
	stale, other := pgtest.Connect(t, database.AppURL), pgtest.Connect(t, database.AppURL)
	for _, test := range []struct{ initial, concurrent, command string }{
		{``, keyed, dropKey},
		{``, keyed, `ALTER TABLE items ADD note text;`},
		{``, keyed, `ALTER TABLE items SET UNLOGGED;`},
		{``, keyed, `ALTER TABLE items REPLICA IDENTITY NOTHING;`},
		{keyed + dropKey, addKey, dropKey},
		{keyed, dropKey + addKey, dropKey},
		{keyed + `ALTER TABLE items REPLICA IDENTITY FULL`, `ALTER TABLE items REPLICA IDENTITY DEFAULT`, dropKey},
	} {
		const begin = `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT;`
		pgtest.Execute(t, other, `DROP TABLE IF EXISTS items;`+test.initial)
		pgtest.Execute(t, stale, begin)
		pgtest.Execute(t, other, test.concurrent)
		pgtest.Execute(t, stale, test.command+`UPDATE items SET id = 1; COMMIT`)
		pgtest.Execute(t, other, `UPDATE items SET id = 1`)
		assert.Zero(t, pgtest.QueryValue[int](t, other, countUnenrolledSQL), "%+v", test)
	}
}

func TestInstallReplacesOutdatedTriggerConditions(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, gateSchemaSQL)
	database.Exec(t, `SET event_triggers = off;
		CREATE OR REPLACE TRIGGER pgland_truncate BEFORE TRUNCATE ON notes WHEN (pgland.is_runner()) EXECUTE FUNCTION pgland.capture_row();
		ALTER TABLE notes ENABLE ALWAYS TRIGGER pgland_truncate`)
	assert.Equal(t, 1, database.Install(t).NewTableCount)
	requireGateOnlyAtCommit(t, database.Connect(t), database.Connect(t), `TRUNCATE notes`)
}

func TestEveryFormOfSetUnloggedWorks(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `
		CREATE SCHEMA app; CREATE TABLE app.staging (id int PRIMARY KEY); CREATE TABLE public.staging (id int PRIMARY KEY);
		CREATE FUNCTION alter_in_sql() RETURNS void LANGUAGE sql AS 'ALTER TABLE staging SET UNLOGGED';
		RESET ROLE;
		CREATE TABLE private (id int);
		CREATE FUNCTION alter_as_owner() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN ALTER TABLE private SET UNLOGGED; END'`)
	// A table of the same name in another schema must not be locked.
	pgtest.Execute(t, database.Connect(t), `BEGIN; LOCK public.staging`)
	customer := pgtest.Connect(t, database.AppURL)
	for _, command := range []string{
		`ALTER TABLE staging SET (autovacuum_enabled = off), SET UNLOGGED`,
		`ALTER TABLE ONLY (app . "staging") SET/* a /* nested; */ alter table public.staging */UNLOGGED, ADD note text`,
		"ALTER TABLE staging * SET -- it's; a comment\n UNLOGGED",
		`ALTER TABLE staging ADD "a;b" text DEFAULT 'c'';' || E'\';' || $tag$;'$$$tag$ || '', ALTER id SET DEFAULT 1, SET UNLOGGED`,
		`ALTER TABLE U&"st\0061ging" SET UNLOGGED`,
		`ALTER TABLE U&"st!0061ging" UESCAPE '!' SET UNLOGGED`,
		`ALTER TABLE ` + database.Name + `.app.staging SET UNLOGGED`,
		`SELECT 'é'; ALTER TABLE staging RENAME TO "altered É"; ALTER TABLE "altered É" SET UNLOGGED`,
		`DO $$ BEGIN EXECUTE 'ALTER TABLE sta' || 'ging SET UNLOG' || 'GED'; END $$`,
		`SELECT alter_in_sql()`,
		`SELECT alter_as_owner()`,
	} {
		pgtest.Execute(t, customer, `BEGIN; SET LOCAL lock_timeout = '10s'`)
		pgtest.Execute(t, customer, command)
		assert.Equal(t, 1, pgtest.QueryValue[int](t, customer, `SELECT count(*) FROM pgland.enrolment WHERE coverage = 'none'`), command)
		assert.Zero(t, pgtest.QueryValue[int](t, customer, countUnenrolledSQL), command)
		pgtest.Execute(t, customer, `ROLLBACK`)
	}
}
