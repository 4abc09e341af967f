package declaration_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) {
	pgtest.Main(m)
}

const schemaSQL = `
	CREATE TABLE accounts (id int PRIMARY KEY, removed int, balance int, "Note" text);
	ALTER TABLE accounts DROP removed;
	CREATE TABLE history (id int PRIMARY KEY, note text);
	CREATE FUNCTION get_fee(account accounts) RETURNS int LANGUAGE sql AS 'SELECT 1';
	CREATE FUNCTION on_login() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
	RESET ROLE;
	CREATE EVENT TRIGGER record_login ON login EXECUTE FUNCTION on_login()`

// newDeclaredDatabase returns a database with one declaration of each object type, and an administrator's connection.
func newDeclaredDatabase(t *testing.T) (*installtest.Database, *pgx.Conn) {
	t.Helper()
	database := installtest.NewDatabase(t, schemaSQL)
	admin := database.Connect(t)
	require.NoError(t, declaration.Add(t.Context(), admin, declaration.Overwrite, `Accounts."Note"`))
	require.NoError(t, declaration.Add(t.Context(), admin, declaration.AuditTable, "history"))
	require.NoError(t, declaration.Add(t.Context(), admin, declaration.LockIndependent, "get_fee"))
	require.NoError(t, declaration.Add(t.Context(), admin, declaration.HarmlessLoginTrigger, "record_login"))
	return database, admin
}

func listExpiredObjects(t *testing.T, admin *pgx.Conn) (objects []string) {
	t.Helper()
	declarations, err := declaration.List(t.Context(), admin)
	require.NoError(t, err)
	require.Len(t, declarations, 4)
	for _, entry := range declarations {
		if entry.IsExpired {
			objects = append(objects, entry.Object)
		}
	}
	return objects
}

func TestRunnerLoadsDeclarations(t *testing.T) {
	t.Parallel()
	database, admin := newDeclaredDatabase(t)
	require.NoError(t, declaration.Add(t.Context(), admin, declaration.Overwrite, "public.history.*"))
	runner := pgtest.Connect(t, database.RunnerURL)
	pgtest.Execute(t, runner, `SET quote_all_identifiers = on`)
	set, err := declaration.Load(t.Context(), runner)
	require.NoError(t, err)
	assert.True(t, set.HasColumn(declaration.Overwrite, "public.accounts", "Note"))
	assert.False(t, set.HasColumn(declaration.Overwrite, "public.accounts", "balance"))
	assert.False(t, set.HasTable(declaration.Overwrite, "public.accounts"))
	assert.True(t, set.HasColumn(declaration.Overwrite, "public.history", "note"))
	assert.True(t, set.HasTable(declaration.AuditTable, "public.history"))
	assert.False(t, set.HasTable(declaration.NoIncrementalReaders, "public.history"))
	assert.True(t, set.HasOID(declaration.LockIndependent, pgtest.QueryValue[uint32](t, admin, `SELECT 'get_fee'::regproc::oid`)))
}

func TestOnlyAdministratorsChangeDeclarationsAndChangesAreAudited(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	admin := database.Connect(t)
	for range 2 {
		require.NoError(t, declaration.Add(t.Context(), admin, declaration.AuditTable, "history"))
	}
	for _, url := range []string{database.ServiceURL, database.AppURL, database.RunnerURL} {
		connection := pgtest.Connect(t, url)
		require.ErrorContains(t, declaration.Add(t.Context(), connection, declaration.AuditTable, "accounts"), "42501")
		require.ErrorContains(t, declaration.Remove(t.Context(), connection, declaration.AuditTable, "history"), "42501")
	}
	database.Exec(t, `DROP TABLE history; SELECT pgland.expire_declarations()`)
	require.NoError(t, declaration.Remove(t.Context(), admin, declaration.AuditTable, "public.history"))
	require.ErrorContains(t, declaration.Remove(t.Context(), admin, declaration.AuditTable, "public.history"), "is not declared")
	assert.Equal(t, []string{"declaration_saved", "declaration_expired", "declaration_removed"}, pgtest.QueryValue[[]string](t, admin, `
		SELECT array_agg(action ORDER BY id) FROM pgland.audit_events
		WHERE actor = session_user AND details = '{"kind": "audit-table", "object": "public.history"}'`))
}

func TestInvalidNamesAreRejected(t *testing.T) {
	t.Parallel()
	admin := installtest.NewDatabase(t, schemaSQL+`; CREATE FUNCTION get_fee(int) RETURNS int RETURN 1`).Connect(t)
	require.ErrorContains(t, declaration.Add(t.Context(), admin, declaration.Overwrite, "accounts"), "expected [SCHEMA.]TABLE.COLUMN")
	require.ErrorContains(t, declaration.Add(t.Context(), admin, declaration.AuditTable, "pgland.tokens"), "does not exist")
	require.ErrorContains(t, declaration.Add(t.Context(), admin, declaration.AuditTable, "a b"), "not a valid identifier")
	require.ErrorContains(t, declaration.Add(t.Context(), admin, declaration.LockIndependent, "get_fee"), "write public.get_fee(integer) or public.get_fee(public.accounts)")
	require.NoError(t, declaration.Add(t.Context(), admin, declaration.LockIndependent, "public.get_fee(int4)"))
}

func TestDeclarationExpiresWithItsObject(t *testing.T) {
	t.Parallel()
	database, admin := newDeclaredDatabase(t)
	for _, testCase := range []struct {
		kind   declaration.Kind
		object string
		script string
	}{
		{declaration.AuditTable, "public.history", `DROP TABLE history; CREATE TABLE history ()`},
		{declaration.AuditTable, "public.history", `ALTER TABLE history RENAME TO old_history; CREATE TABLE history ()`},
		{declaration.Overwrite, `public.accounts."Note"`, `ALTER TABLE accounts DROP "Note", ADD "Note" text`},
		{declaration.LockIndependent, "public.get_fee(public.accounts)", `ALTER FUNCTION get_fee SET lock_timeout = 1`},
		{declaration.HarmlessLoginTrigger, "record_login", `CREATE OR REPLACE FUNCTION on_login() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN NULL; END'`},
	} {
		database.Exec(t, testCase.script)
		assert.Equal(t, []string{testCase.object}, listExpiredObjects(t, admin), testCase.script)
		require.NoError(t, declaration.Add(t.Context(), admin, testCase.kind, testCase.object))
		assert.Empty(t, listExpiredObjects(t, admin), testCase.script)
	}
}

func TestRestoreKeepsOnlyTheDeclarationsInEffect(t *testing.T) {
	t.Parallel()
	database, _ := newDeclaredDatabase(t)
	database.Exec(t, `DROP TABLE history; CREATE TABLE history ()`)
	pgtest.Execute(t, pgtest.Connect(t, database.ServiceURL), `SELECT pgland.expire_declarations()`)
	restored := pgtest.NewDatabase(t)
	dumpPath := filepath.Join(t.TempDir(), "dump")
	for _, arguments := range [][]string{
		{"pg_dump", "--dbname", database.URL, "--format=custom", "--file", dumpPath},
		{"pg_restore", "--dbname", restored.URL, "--exit-on-error", dumpPath},
	} {
		output, err := exec.CommandContext(t.Context(), database.Instance.Binaries.GetPath(arguments[0]), arguments[1:]...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	restored.Exec(t, `SELECT pgland.expire_declarations()`)
	_, err := install.Install(t.Context(), restored.URL, install.Options{})
	require.NoError(t, err)
	assert.Equal(t, []string{"public.history"}, listExpiredObjects(t, restored.Connect(t)))
}

// PostgreSQL prints these definitions differently once it has parsed its own output.
func TestRestoreKeepsADeclarationWhoseTextItChanges(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE "my ON table" (id int PRIMARY KEY, status varchar(10));
		CREATE FUNCTION is_open(status varchar) RETURNS boolean BEGIN ATOMIC SELECT status IN ('new', 'paid'); END;
		CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
		CREATE FUNCTION test_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM is_open(NEW.status); RETURN NEW; END';
		CREATE TRIGGER has_list BEFORE UPDATE OF status ON "my ON table" FOR EACH ROW WHEN (NEW.status IN ('paid', ' ON public."my ON table" ')) EXECUTE FUNCTION keep_row();
		CREATE TRIGGER has_range BEFORE UPDATE ON "my ON table" FOR EACH ROW WHEN (NEW.id BETWEEN 1 AND 5 AND OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION keep_row();
		CREATE TRIGGER has_call BEFORE UPDATE ON "my ON table" FOR EACH ROW EXECUTE FUNCTION test_row();
		CREATE TRIGGER is_replaced BEFORE UPDATE ON "my ON table" FOR EACH ROW WHEN (NEW.status IN ('paid', 'sent')) EXECUTE FUNCTION keep_row()`)
	admin := database.Connect(t)
	writer := database.Connect(t)
	pgtest.Execute(t, writer, `BEGIN; INSERT INTO "my ON table" VALUES (1, 'new')`) // A declaration does not wait for it.
	for _, name := range []string{"has_list", "has_range", "has_call", "is_replaced"} {
		require.NoError(t, declaration.Add(t.Context(), admin, declaration.Skippable, `"my ON table".`+name))
	}
	pgtest.Execute(t, writer, `COMMIT`)
	database.Exec(t, `CREATE OR REPLACE TRIGGER is_replaced BEFORE UPDATE ON "my ON table" FOR EACH ROW WHEN (NEW.status IN ('paid', 'lost')) EXECUTE FUNCTION keep_row()`)
	source := database.Database
	for range 2 {
		restored := pgtest.NewDatabase(t)
		dumpPath := filepath.Join(t.TempDir(), "dump")
		for _, arguments := range [][]string{
			{"pg_dump", "--dbname", source.URL, "--format=custom", "--file", dumpPath},
			{"pg_restore", "--dbname", restored.URL, "--exit-on-error", dumpPath},
		} {
			output, err := exec.CommandContext(t.Context(), database.Instance.Binaries.GetPath(arguments[0]), arguments[1:]...).CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
		_, err := install.Install(t.Context(), restored.URL, install.Options{})
		require.NoError(t, err)
		assert.Equal(t, []string{`public."my ON table".is_replaced`}, listExpiredObjects(t, restored.Connect(t)))
		source = restored
	}
}

func TestFormatCommandQuotesForTheShell(t *testing.T) {
	t.Parallel()
	assert.Equal(t, `pgland declare overwrite public.accounts.note`, declaration.Overwrite.FormatCommand("public.accounts.note"))
	assert.Equal(t, `pgland declare overwrite 'public."it'\''s".note'`, declaration.Overwrite.FormatCommand(`public."it's".note`))
}

// A landing that is being staged has read the declarations, and verifies only the versions of its objects.
func TestRemovalChangesTheVersionOfItsObject(t *testing.T) {
	t.Parallel()
	_, admin := newDeclaredDatabase(t)
	const versionSQL = `SELECT pgland.get_object_version(ARRAY[coalesce(to_regclass($1)::oid, to_regproc($1)::oid)])`
	require.NoError(t, declaration.Add(t.Context(), admin, declaration.NoIncrementalReaders, "accounts"))
	for _, removal := range []struct {
		kind         declaration.Kind
		name, object string
	}{
		{declaration.Overwrite, `Accounts."Note"`, "accounts"},
		{declaration.NoIncrementalReaders, "accounts", "accounts"},
		{declaration.LockIndependent, "get_fee", "get_fee"},
	} {
		version := pgtest.QueryValue[int64](t, admin, versionSQL, removal.object)
		otherVersion := pgtest.QueryValue[int64](t, admin, versionSQL, "history")
		require.NoError(t, declaration.Remove(t.Context(), admin, removal.kind, removal.name))
		assert.NotEqual(t, version, pgtest.QueryValue[int64](t, admin, versionSQL, removal.object), removal.kind.Name)
		assert.Equal(t, otherVersion, pgtest.QueryValue[int64](t, admin, versionSQL, "history"), removal.kind.Name)
	}
}

func TestOverwriteCannotBeDeclaredForAPartition(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE orders (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
		CREATE TABLE test_orders PARTITION OF orders DEFAULT`)
	require.ErrorContains(t, declaration.Add(t.Context(), database.Connect(t), declaration.Overwrite, "test_orders.note"), "not a view or a partition")
}

func TestDeclarationExpiresWithItsTriggerOrACalledFunction(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY, balance int);
		CREATE FUNCTION "Get Rate"() RETURNS int RETURN 1;
		CREATE FUNCTION get_fee() RETURNS int RETURN "Get Rate"();
		CREATE FUNCTION get_fees() RETURNS int RETURN 1;
		CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM GET_FEE(); RETURN NULL; END';
		CREATE TRIGGER record_change AFTER UPDATE OF id ON accounts EXECUTE FUNCTION record_change()`)
	admin := database.Connect(t)
	for _, test := range []struct {
		script    string
		isExpired bool
	}{
		{`CREATE OR REPLACE TRIGGER record_change AFTER UPDATE OF balance ON accounts EXECUTE FUNCTION record_change()`, true},
		{`CREATE OR REPLACE FUNCTION "Get Rate"() RETURNS int RETURN 2`, true},
		{`ALTER FUNCTION get_fee SECURITY DEFINER`, true},
		{`CREATE OR REPLACE FUNCTION get_fees() RETURNS int RETURN 2; ALTER TABLE accounts ADD note text`, false},
	} {
		require.NoError(t, declaration.Add(t.Context(), admin, declaration.Skippable, "accounts.record_change"))
		database.Exec(t, test.script)
		declarations, err := declaration.List(t.Context(), admin)
		require.NoError(t, err)
		assert.Equal(t, test.isExpired, declarations[0].IsExpired, test.script)
	}
}

func TestUpgradeKeepsADeclarationWithAnEarlierDigest(t *testing.T) {
	t.Parallel()
	database, admin := newDeclaredDatabase(t)
	database.Exec(t, `SET search_path = pg_catalog; UPDATE pgland.declarations SET definition_digest = sha256(convert_to(pg_get_functiondef(object_oid), 'UTF8')) WHERE object_type = 'function';
		UPDATE pgland.function_set SET checksum = 'earlier'`)
	_, err := install.Install(t.Context(), database.AdminURL, install.Options{})
	require.NoError(t, err)
	assert.Empty(t, listExpiredObjects(t, admin))
}

func TestRestoreDoesNotReviveTheDeclarationOfAReplacedObject(t *testing.T) {
	t.Parallel()
	for _, script := range []string{
		`DROP TABLE history; CREATE TABLE history (id int); ALTER TABLE accounts DROP "Note", ADD "Note" text`,
		`ALTER TABLE history RENAME TO old_history; CREATE TABLE history (id int); ALTER TABLE accounts RENAME "Note" TO old_note; ALTER TABLE accounts ADD "Note" text`,
	} {
		database, admin := newDeclaredDatabase(t)
		database.Exec(t, script+`; SELECT pgland.rebind_declarations()`)
		assert.ElementsMatch(t, []string{"public.history", `public.accounts."Note"`}, listExpiredObjects(t, admin), script)
	}
}
