package install_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// createDump returns the path of a dump in the custom format.
func createDump(t *testing.T, database *installtest.Database, arguments ...string) string {
	t.Helper()
	dumpPath := filepath.Join(t.TempDir(), "dump")
	runProgram(t, database.Database, "pg_dump", append(arguments, "--format=custom", "--file", dumpPath)...)
	return dumpPath
}

func TestDataRestoreWithDisabledTriggersKeepsTablesEnrolled(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	dumpPath := createDump(t, database, "--table=accounts", "--table=history")
	database.Exec(t, `TRUNCATE accounts, history CASCADE`)
	runProgram(t, database.Database, "pg_restore", "--data-only", "--disable-triggers", dumpPath)
	assert.Zero(t, pgtest.QueryValue[int](t, database.Connect(t), countUnenrolledSQL))
}

func TestTablesAreRestoredWithRowSecurityEnabled(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	dumpPath := createDump(t, database, "--table=history")
	scriptPath := filepath.Join(t.TempDir(), "script")
	runProgram(t, database.Database, "pg_dump", "--table=history", "--enable-row-security", "--inserts", "--file", scriptPath)
	for program, arguments := range map[string][]string{
		"pg_restore": {"--single-transaction", "--enable-row-security", dumpPath},
		"psql":       {"--no-psqlrc", "--set=ON_ERROR_STOP=1", "--single-transaction", "--file", scriptPath},
	} {
		database.Exec(t, `DROP TABLE history`)
		output, err := runAs(t, database.Database, installtest.AppRole, program, arguments...)
		require.NoError(t, err, output)
		assert.Zero(t, pgtest.QueryValue[int](t, database.Connect(t), countUnenrolledSQL))
	}
	// Migration tools set only these.
	database.Exec(t, `SET check_function_bodies = off; CREATE TABLE created (id int PRIMARY KEY); SET row_security = on; CREATE TABLE secured (id int PRIMARY KEY)`)
	assert.Zero(t, pgtest.QueryValue[int](t, database.Connect(t), countUnenrolledSQL))
}

func TestPublicationsFromADumpWithoutTheSchemaAreRemoved(t *testing.T) {
	t.Parallel()
	// A dump with --exclude-schema restores these.
	const restoreSQL = `CREATE TABLE accounts (id int PRIMARY KEY); CREATE PUBLICATION pgland_keyed FOR TABLE accounts; CREATE PUBLICATION pgland_keyless`
	database := pgtest.NewCluster(t, 0).Primary.Database
	database.Exec(t, restoreSQL)
	require.NoError(t, install.Uninstall(t.Context(), database.URL, false))
	assert.Zero(t, pgtest.QueryValue[int](t, database.Connect(t), `SELECT count(*) FROM pg_publication`))

	database.Exec(t, `DROP TABLE accounts; DROP PUBLICATION IF EXISTS pgland_keyed, pgland_keyless; `+restoreSQL)
	installtest.InstallInto(t, database, "")
	assert.Zero(t, pgtest.QueryValue[int](t, database.Connect(t), countUnenrolledSQL))
}

func TestSchemaChangesWorkAfterARestoreWithoutPrivileges(t *testing.T) {
	t.Parallel()
	original := installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY); ALTER TABLE accounts ENABLE ROW LEVEL SECURITY`)
	dumpPath := createDump(t, original)
	restored := pgtest.NewDatabase(t)
	restored.Exec(t, `ALTER DATABASE `+restored.Name+` OWNER TO app`)
	runProgram(t, restored, "pg_restore", "--exit-on-error", "--no-privileges", dumpPath)
	customer := pgtest.Connect(t, restored.GetRoleURL(installtest.AppRole, installtest.Password))
	for _, statement := range []string{
		`ALTER TABLE accounts ADD note text`, `CREATE TABLE orders (id int)`, `CREATE INDEX by_note ON accounts (note)`, `DROP INDEX by_note`,
		`ALTER TABLE accounts DROP CONSTRAINT accounts_pkey`, `UPDATE accounts SET note = ''`, `DROP TABLE orders`,
	} {
		_, err := customer.Exec(t.Context(), statement)
		assert.NoError(t, err, statement)
	}
	_, err := customer.Exec(t.Context(), `ALTER TABLE pgland.key_share DISABLE ROW LEVEL SECURITY`)
	assert.Equal(t, "42501", sqlstate.GetCode(err), err)
}

func TestTableIsCopiedWithAllOfItsTriggers(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE log (id int); CREATE TABLE events (id int) PARTITION BY RANGE (id);
		CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
		CREATE TRIGGER keep_row BEFORE INSERT ON accounts FOR EACH ROW EXECUTE FUNCTION keep_row()`)
	customer := pgtest.Connect(t, database.AppURL)
	const listSQL = `SELECT ARRAY(SELECT replace(pg_get_triggerdef(oid), ' ON public.%s ', ' ON "Copied on" ') FROM pg_trigger WHERE tgrelid = '%[1]s'::regclass ORDER BY tgname)`
	const namesSQL = `SELECT string_agg(tgname, ' ' ORDER BY tgname) FROM pg_trigger WHERE tgrelid = '%s'::regclass`
	for table, clause := range map[string]string{"accounts": "", "log": "", "events": " PARTITION BY RANGE (id)"} {
		statements := pgtest.QueryValue[[]string](t, customer, fmt.Sprintf(listSQL, table))
		script := strings.Join(statements, ";")
		for _, messages := range [][]string{statements, {script}, {`DO $$ BEGIN EXECUTE (` + strings.Replace(fmt.Sprintf(listSQL, table), "ARRAY(", "array_to_string(ARRAY(", 1) + `, ';')); END $$`}} {
			pgtest.Execute(t, customer, `CREATE TABLE "Copied on" (LIKE `+table+` INCLUDING ALL)`+clause)
			for _, message := range messages {
				pgtest.Execute(t, customer, message)
				assert.Zero(t, pgtest.QueryValue[int](t, customer, countUnenrolledSQL), message)
			}
			assert.Equal(t, pgtest.QueryValue[string](t, customer, fmt.Sprintf(namesSQL, table)), pgtest.QueryValue[string](t, customer, fmt.Sprintf(namesSQL, `"Copied on"`)))
			if clause == "" {
				requireGateOnlyAtCommit(t, customer, database.Connect(t), `INSERT INTO "Copied on" VALUES (1)`)
			}
			pgtest.Execute(t, customer, `DROP TABLE "Copied on"`)
		}
	}
	// Text that is no command leaves its table enrolled, and a duplicate of the application's trigger still fails.
	pgtest.Execute(t, customer, `CREATE TRIGGER keep_row BEFORE INSERT ON log FOR EACH ROW EXECUTE FUNCTION keep_row(); -- CREATE TRIGGER pgland_write AFTER INSERT ON accounts EXECUTE FUNCTION pgland.capture_row()`)
	assert.Zero(t, pgtest.QueryValue[int](t, customer, countUnenrolledSQL))
	_, err := customer.Exec(t.Context(), `CREATE TRIGGER keep_row BEFORE INSERT ON log FOR EACH ROW EXECUTE FUNCTION keep_row()`)
	assert.Equal(t, "42710", sqlstate.GetCode(err), err)
}

// This is expected to fail: a full dump lists a table's publications in the table's schema.
func TestOwnerRestoresOneSchemaOfAFullDump(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE SCHEMA tenant; CREATE TABLE tenant.accounts (id int PRIMARY KEY)`)
	dumpPath := createDump(t, database)
	database.Exec(t, `DROP TABLE tenant.accounts`)
	output, err := runAs(t, database.Database, installtest.AppRole, "pg_restore", "--single-transaction", "--schema=tenant", dumpPath)
	require.Error(t, err)
	require.Contains(t, output, "must be owner of publication pgland_keyed")
	output, err = runAs(t, database.Database, installtest.AppRole, "pg_restore", "--single-transaction", "--schema=tenant", "--no-publications", dumpPath)
	require.NoError(t, err, output)
	t.Skip("expected failure: only a superuser can add the table to pgland's publication")
}

// This is expected to fail: pgland's tables have values of rows that the role cannot read.
func TestRoleThatCannotReadEveryRowDumpsWithoutExcludingPgland(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE documents (id int PRIMARY KEY); ALTER TABLE documents ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	output, err := runAs(t, database.Database, installtest.AppRole, "pg_dump", "--enable-row-security", "--exclude-schema=pgland*")
	require.NoError(t, err, output)
	output, err = runAs(t, database.Database, installtest.AppRole, "pg_dump", "--enable-row-security")
	require.Error(t, err)
	require.Regexp(t, "permission denied|lack SELECT privilege", output)
	t.Skip("expected failure: the dump of rows fails on pgland's tables")
}

func TestTableBecomesUnloggedAfterARestoreWithoutPrivileges(t *testing.T) {
	t.Parallel()
	dumpPath := createDump(t, installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE log (id int);
		CREATE SCHEMA "Tenant"; CREATE TABLE "Tenant".accounts (id int PRIMARY KEY); CREATE TABLE "Tenant".log (id int)`))
	restored := pgtest.NewDatabase(t)
	runProgram(t, restored, "pg_restore", "--exit-on-error", "--no-privileges", dumpPath)
	pgtest.Execute(t, pgtest.Connect(t, restored.GetRoleURL(installtest.AppRole, installtest.Password)),
		`SET search_path = "Tenant", public; ALTER TABLE accounts SET UNLOGGED; ALTER TABLE public.log SET UNLOGGED`)
	assert.Equal(t, `"Tenant".accounts public.log`, pgtest.QueryValue[string](t, restored.Connect(t),
		`SELECT string_agg(table_name, ' ' ORDER BY table_name COLLATE "C") FROM pgland.enrolment WHERE coverage = 'none'`))
}

func TestUninstallRemovesARestoreWithoutPglandTables(t *testing.T) {
	t.Parallel()
	dumpPath := createDump(t, installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY)`), "--exclude-table=pgland*.*")
	restored := pgtest.NewCluster(t, 0).Primary.Database
	// pg_restore reports the objects that refer to the excluded tables.
	require.Error(t, exec.CommandContext(t.Context(), restored.Instance.Binaries.GetPath("pg_restore"), "--dbname", restored.URL, dumpPath).Run())
	admin := restored.Connect(t)
	const countObjectsSQL = `SELECT count(*) FROM (
		SELECT nspname FROM pg_namespace UNION ALL SELECT tgname FROM pg_trigger UNION ALL SELECT evtname FROM pg_event_trigger) WHERE starts_with(nspname, 'pgland')`
	require.Positive(t, pgtest.QueryValue[int](t, admin, countObjectsSQL))

	_, err := install.Install(t.Context(), restored.URL, install.Options{})
	assert.ErrorContains(t, err, "pgland uninstall --force")
	assert.ErrorContains(t, install.Uninstall(t.Context(), restored.URL, false), "--force")
	require.NoError(t, install.Uninstall(t.Context(), restored.URL, true))
	assert.Zero(t, pgtest.QueryValue[int](t, admin, countObjectsSQL))
	pgtest.Execute(t, admin, `INSERT INTO accounts VALUES (1)`)

	// A user's schema of the same name stays.
	pgtest.Execute(t, admin, `CREATE SCHEMA pgland; CREATE TABLE pgland.notes ()`)
	require.NoError(t, install.Uninstall(t.Context(), restored.URL, true))
	pgtest.Execute(t, admin, `TABLE pgland.notes`)
}

func TestUninstallRemovesARestoreWithOnlyTheAuxiliarySchemas(t *testing.T) {
	t.Parallel()
	dumpPath := createDump(t, installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY)`), "--exclude-schema=pgland")
	restored := pgtest.NewCluster(t, 0).Primary.Database
	// pg_restore reports the objects that refer to the excluded schema.
	require.Error(t, exec.CommandContext(t.Context(), restored.Instance.Binaries.GetPath("pg_restore"), "--dbname", restored.URL, dumpPath).Run())

	_, err := install.Install(t.Context(), restored.URL, install.Options{})
	assert.ErrorContains(t, err, "pgland uninstall --force")
	require.NoError(t, install.Uninstall(t.Context(), restored.URL, true))
	assert.Zero(t, pgtest.QueryValue[int](t, restored.Connect(t), `SELECT count(*) FROM pg_namespace WHERE starts_with(nspname, 'pgland')`))
	_, err = install.Install(t.Context(), restored.URL, install.Options{})
	require.NoError(t, err)
}
