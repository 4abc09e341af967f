package execution_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// alterSettings executes commands in which ROLE and DATABASE stand for the test's own.
func alterSettings(t *testing.T, database *installtest.Database, commands string) {
	database.Exec(t, strings.NewReplacer("ROLE", "ROLE app IN DATABASE "+database.Name, "DATABASE", "DATABASE "+database.Name).Replace(commands))
}

func TestSessionHasTheSettingsOfALoginAsItsRole(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	alterSettings(t, database, `
		ALTER DATABASE SET timezone = 'Asia/Tokyo'; ALTER ROLE SET timezone = 'Europe/Berlin'; ALTER DATABASE SET extra_float_digits = -3;
		ALTER ROLE SET DateStyle = German; ALTER ROLE SET search_path = "My schema", public; ALTER ROLE SET app.tenant = 'a=b c';
		ALTER ROLE SET session_replication_role = replica; ALTER ROLE SET plpgsql.variable_conflict = use_column;
		ALTER ROLE SET standard_conforming_strings = off; ALTER ROLE SET transform_null_equals = on; ALTER ROLE SET bytea_output = escape;
		ALTER ROLE SET session_preload_libraries = auto_explain; ALTER ROLE SET auto_explain.log_min_duration = 60000;
		ALTER ROLE SET default_text_search_config = missing; ALTER ROLE SET default_tablespace = missing;
		ALTER DATABASE SET log_min_error_statement = error; ALTER ROLE SET log_error_verbosity = 'verbose'`)
	const settingsSQL = `SELECT jsonb_object_agg(name, setting) || jsonb_build_object('tenant', current_setting('app.tenant'))
		FROM pg_settings WHERE NOT pgland.is_reserved_setting(name)`
	const resetSQL = `RESET timezone; SET DateStyle TO DEFAULT; RESET app.tenant`
	login := pgtest.Connect(t, database.AppURL)
	pgtest.Execute(t, login, `DO 'BEGIN END'`)
	expected := pgtest.QueryValue[map[string]string](t, login, settingsSQL)

	database.RunnerURL += "&xmlbinary=hex"
	session := connectRunner(t, database)
	assert.Equal(t, expected, pgtest.QueryValue[map[string]string](t, session.GetConnection(), settingsSQL))
	pgtest.Execute(t, session.GetConnection(), resetSQL)
	assert.Equal(t, expected, pgtest.QueryValue[map[string]string](t, session.GetConnection(), settingsSQL))
	assert.Equal(t, "panic terse", pgtest.QueryValue[string](t, session.GetConnection(),
		`SELECT current_setting('log_min_error_statement') || ' ' || current_setting('log_error_verbosity')`))
}

func TestSessionTakesTheRoleThatALoginWould(t *testing.T) {
	t.Parallel()
	owner := pgtest.NewName("owner")
	database := installtest.NewDatabase(t, fmt.Sprintf(`RESET ROLE; CREATE ROLE %[1]s; GRANT %[1]s TO app WITH INHERIT FALSE;
		CREATE TABLE notes (author name DEFAULT current_user); ALTER TABLE notes OWNER TO %[1]s`, owner))
	alterSettings(t, database, `ALTER ROLE SET role = `+owner)
	rehearsed := rehearseSource(t, connectRunner(t, database), `INSERT INTO notes DEFAULT VALUES`)
	assert.Equal(t, owner, *rehearsed.Result.Tables[0].Samples[0].After["author"])
	_, err := tryRehearsal(t, connectRunner(t, database), `DO $$ BEGIN EXECUTE reverse('ENON ELOR TES'); END $$`)
	assert.ErrorContains(t, err, "cannot change its role")
}

func TestTableNamesAndSmallRowImagesIgnoreTheSettingsOfTheRole(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE lists (id int PRIMARY KEY, items int[]); INSERT INTO lists VALUES (1, '{4,NULL}')`)
	alterSettings(t, database, `ALTER ROLE SET array_nulls = off`)
	alterSettings(t, database, `ALTER ROLE SET quote_all_identifiers = on`)
	session := connectRunner(t, database)
	rehearsed := rehearseSource(t, session, `UPDATE lists SET id = 2;
		-- pgland:check no_item_appears
		SELECT id FROM pgland_new.lists WHERE items[2] IS NOT NULL`)
	assert.Equal(t, "public.lists", rehearsed.Result.Tables[0].Table)
	program := rehearsed.Program
	require.NoError(t, program.UseSmallImages(rehearsed.Evidence.ReadableTables, rehearsed.Result))
	assert.NoError(t, sendSteps(t, beginExecution(t, session, program), program.ListSteps()))
}

func TestSessionAndDependenciesNoticeWhatALoginWould(t *testing.T) {
	t.Parallel()
	database := installtest.InstallInto(t, pgtest.NewCluster(t, 0).Primary.Database, `CREATE TABLE notes (id int); CREATE TABLE unrelated ();
		CREATE FUNCTION set_region() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN SET app.region = 'eu'; END $$`)
	admin := database.Connect(t)
	for _, test := range []struct {
		command string
		matches bool
	}{
		{`ALTER ROLE app SET app.tenant = 'b'`, false},
		{`ALTER ROLE app RESET app.tenant`, false},
		{`ALTER ROLE ALL SET IntervalStyle = iso_8601`, false},
		{`ALTER DATABASE ` + database.Name + ` SET timezone = 'Asia/Tokyo'`, false},
		{`ALTER SYSTEM SET default_text_search_config = german`, false},
		{`CREATE ROLE auditors ROLE app`, false},
		{`ALTER ROLE app BYPASSRLS`, false},
		{`ALTER TABLE notes ALTER id TYPE numeric`, false},
		{`ALTER TABLE unrelated ADD id int`, true},
		{`CREATE EVENT TRIGGER set_region ON login EXECUTE FUNCTION set_region()`, true},
	} {
		session := connectRunner(t, database)
		program := rehearseSource(t, session, `INSERT INTO notes VALUES (1)`).Program
		require.NoError(t, session.Reset(t.Context()))
		require.True(t, session.IsCurrent(t.Context()), test.command)
		pgtest.Execute(t, admin, test.command)
		if strings.Contains(test.command, "ON login") {
			require.NoError(t, declaration.Add(t.Context(), admin, declaration.HarmlessLoginTrigger, "set_region"))
		}
		if strings.Contains(test.command, "SYSTEM") {
			pgtest.Execute(t, admin, `SELECT pg_reload_conf()`)
			pgtest.WaitUntilTrue(t, session.GetConnection(), `SELECT get_current_ts_config() = 'german'::regconfig`)
		}
		assert.False(t, session.IsCurrent(t.Context()), test.command)
		session.Close()

		session = connectRunner(t, database)
		matches, err := session.Matches(t.Context(), program.Dependencies)
		require.NoError(t, err)
		assert.Equal(t, test.matches, matches, test.command)
		transaction, err := session.Begin(t.Context(), program, execution.Options{})
		if test.matches {
			require.NoError(t, err)
			assert.NoError(t, sendSteps(t, transaction, program.ListSteps()))
		} else {
			assert.ErrorIs(t, err, execution.ErrSchemaChanged, test.command)
		}
		session.Close()
	}
}

func TestSessionWithLastingStateIsNotReused(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `
		CREATE TABLE config (rate int); INSERT INTO config VALUES (19);
		CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT rate FROM public.config';
		CREATE FUNCTION compute_tax() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN get_rate(); END';
		CREATE DOMAIN discount int CHECK (VALUE <= get_rate());
		CREATE TABLE taxes (amount int); CREATE TABLE discounts (amount discount)`)
	for _, source := range []string{
		`INSERT INTO taxes VALUES (compute_tax())`, `INSERT INTO discounts VALUES (1)`, `SET app.actor = 'ann'`, `SET search_path = pg_catalog`,
	} {
		program := rehearseSource(t, connectRunner(t, database), source).Program
		session := connectRunner(t, database)
		beginExecution(t, session, program)
		assert.ErrorIs(t, session.Reset(t.Context()), execution.ErrSessionNotReusable, source)
	}

	// A dry run and a landing share a session.
	program := rehearseSource(t, connectRunner(t, database), `INSERT INTO taxes VALUES (compute_tax())`).Program
	session := connectRunner(t, database)
	for _, rate := range []string{"20", "25"} {
		database.Exec(t, `UPDATE config SET rate = `+rate)
		transaction := beginExecution(t, session, program)
		require.NoError(t, sendSteps(t, transaction, program.ListSteps()))
		assert.Equal(t, "("+rate+")", *transaction.GetOutcome().RowWrites[0].After)
		session.Rollback(t.Context())
	}
}

func TestRowsWithoutAUTF8FormAreEscapedOnlyInTheReport(t *testing.T) {
	t.Parallel()
	for encoding, invalidHex := range map[string]string{"SQL_ASCII": "E9", "WIN1252": "81", "EUC_JP": "F5A1"} {
		invalidText := fmt.Sprintf(`convert_from('\x%s', '%s')`, invalidHex, encoding)
		database := installtest.InstallInto(t, pgtest.NewEncodedDatabase(t, encoding), fmt.Sprintf(`
			CREATE TABLE people (name text PRIMARY KEY, visits int);
			INSERT INTO people VALUES (convert_from('\xc3a9', 'UTF8') || %[1]s, 0), ('plain', 0);
			DO $$ BEGIN EXECUTE format('CREATE TABLE %%I ()', %[1]s); END $$`, invalidText))
		rehearsed := rehearseSource(t, connectRunner(t, database), `UPDATE people SET visits = 1 WHERE visits < 5;
			-- pgland:check names_are_exact
			SELECT 1 FROM pgland_new.people WHERE name NOT IN (SELECT name FROM people)`)
		assert.Nil(t, rehearsed.FailedCheck, encoding)
		assert.Equal(t, "é<0x"+invalidHex+">", *rehearsed.Result.Tables[0].Samples[0].After["name"], encoding)
		assert.Equal(t, [][]string{{"plain"}}, rehearsed.Evidence.UpdatedKeys[0].Keys, encoding)
	}
}

func TestErrorOfTheCaptureIsNotTheAuthors(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE notes (id int)`)
	database.Exec(t, `ALTER TABLE pgland.captured_rows ADD CHECK (false)`)
	for _, source := range []string{`INSERT INTO notes VALUES (1)`, `DO 'BEGIN INSERT INTO notes VALUES (1); END'`} {
		_, err := tryRehearsal(t, connectRunner(t, database), source)
		require.ErrorContains(t, err, "captured_rows")
		assert.NotErrorAs(t, err, new(*model.Refusal))
	}
}

func TestReadOnlyRoleCannotRunAProposal(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE notes (id int)`)
	alterSettings(t, database, `ALTER ROLE SET default_transaction_read_only = on`)
	_, err := tryRehearsal(t, connectRunner(t, database), `INSERT INTO notes VALUES (1)`)
	require.ErrorAs(t, err, new(*model.Refusal))
	assert.ErrorContains(t, err, "default_transaction_read_only")
}
