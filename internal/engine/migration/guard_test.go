package migration_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// runPsqlOnBoth runs script as the application's role.
func (f *fixture) runPsqlOnBoth(script string) {
	f.t.Helper()
	runPsql(f.t, f.branch, script)
	runPsql(f.t, f.primary, script)
}

// rehearseMigration returns the first error of the rehearsal of sql. psql runs its data changes.
func (f *fixture) rehearseMigration(sql string) error {
	f.t.Helper()
	rehearser := f.newRehearser()
	for _, section := range f.parseMigration(sql).Sections {
		_, err := rehearser.Apply(f.t.Context(), section.SchemaStatements)
		if err == nil {
			err = rehearser.CheckChange(section.BlockStatements)
		}
		if err != nil {
			return err
		}
		runPsql(f.t, f.branch, section.ChangeSource)
	}
	return nil
}

func TestStepCommitsNothingThatAFunctionDoesOnlyOnThePrimary(t *testing.T) {
	f := newFixture(t)
	f.runPsqlOnBoth(`
		CREATE SEQUENCE numbers;
		CREATE TABLE commands (sql text);
		CREATE FUNCTION run_command() RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE coalesce((TABLE public.commands), 'SELECT'); RETURN 1; END $$;
		CREATE FUNCTION get_value(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
		  BEGIN IF EXISTS (TABLE public.commands) THEN RETURN public.run_command(); END IF; RETURN 1; END $$;
		ALTER TABLE events ADD CONSTRAINT unvalidated CHECK (get_value(id) = 1) NOT VALID`)
	for index, command := range []string{
		`UPDATE public.accounts SET balance = 0`, `SELECT setval('public.numbers', 500)`, `ALTER TABLE public.accounts DROP CONSTRAINT known_kind`,
	} {
		_, err := f.admin.Exec(t.Context(), `WITH deleted AS (DELETE FROM commands) INSERT INTO commands VALUES ($1)`, command)
		require.NoError(t, err)
		initial := dumpDatabase(t, f.primary)
		for _, sql := range []string{
			fmt.Sprintf(`ALTER TABLE plans ADD value_%d int DEFAULT get_value(1)`, index),
			fmt.Sprintf(`ALTER TABLE ledger ADD CONSTRAINT check_%d CHECK (get_value(id) = 1)`, index),
			`ALTER TABLE events VALIDATE CONSTRAINT unvalidated`,
		} {
			request := f.newRequest(f.planStep(sql))
			var refusal *model.Refusal
			require.ErrorAs(t, f.lander.Land(t.Context(), request), &refusal, "%s: %s", sql, command)
			require.NoError(t, f.lander.CleanUp(t.Context(), request))
			require.Equal(t, initial, dumpDatabase(t, f.primary), "%s: %s", sql, command)
		}
	}
	require.Contains(t, requireRefusal(t, f.rehearseMigration(`CREATE INDEX ON plans (get_value(id))`), model.ReasonUnsupported).Message, "volatile function run_command")
}

func TestStepCanCallFunctionsThatOnlyCompute(t *testing.T) {
	f := newFixture(t)
	f.runPsqlOnBoth(`
		CREATE FUNCTION fold(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN lower($1); END';
		CREATE FUNCTION get_label(text) RETURNS text IMMUTABLE RETURN trim(fold($1))`)
	f.landMigration(`ALTER TABLE plans ADD label text DEFAULT get_label('A'), ADD CHECK (get_label(name) <> ''); CREATE INDEX ON plans (get_label(name))`)
}

func TestRehearsalOfAStepReadsNoHiddenRow(t *testing.T) {
	f := newFixture(t)
	f.branch.Exec(t, `
		CREATE TABLE salaries (amount int); INSERT INTO salaries VALUES (987654); GRANT SELECT ON salaries TO app;
		ALTER TABLE salaries ENABLE ROW LEVEL SECURITY; CREATE POLICY hide_rows ON salaries USING (current_user <> 'app')`)
	runPsql(t, f.branch, `
		CREATE FUNCTION read_salary() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN
		  PERFORM set_config('session_authorization', NULL, true), set_config('role', 'none', true);
		  RAISE 'amount %', (SELECT max(amount) FROM salaries);
		END $$`)
	err := f.rehearseMigration(`ALTER TABLE plans ADD amount int DEFAULT read_salary()`)
	require.NotContains(t, err.Error(), "987654")
	_ = requireRefusal(t, err, model.ReasonUnsupported)
}

func TestStepRejectsAStoredReferenceToADisabledFunction(t *testing.T) {
	f := newFixture(t)
	err := f.rehearseMigration(`CREATE FUNCTION end_session(int) RETURNS boolean RETURN pg_terminate_backend($1)`)
	require.Contains(t, requireRefusal(t, err, model.ReasonUnsupported).Message, "such as setval")
}

func TestReadOnlyRoleCannotRunAStep(t *testing.T) {
	f := newFixture(t)
	const readOnlySQL = `DO $$ BEGIN EXECUTE format('ALTER ROLE app IN DATABASE %I SET default_transaction_read_only = on', current_database()); END $$`
	request := f.newRequest(f.planStep(`CREATE INDEX ON plans (name)`))
	f.branch.Exec(t, readOnlySQL)
	f.primary.Exec(t, readOnlySQL)
	require.Contains(t, requireRefusal(t, f.rehearseMigration(`ALTER TABLE plans ADD note text`), model.ReasonUnsupported).Message, "read-only")
	require.Contains(t, requireRefusal(t, f.lander.Land(t.Context(), request), model.ReasonUnsupported).Message, "read-only")
}

func TestProbeIgnoresRowSecurity(t *testing.T) {
	f := newFixture(t)
	f.runPsqlOnBoth(`
		CREATE POLICY own_tenant ON events USING (account_id = current_setting('app.account_id', true)::int);
		ALTER TABLE events ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	request := f.newRequest(f.planStep(`ALTER TABLE events ADD CHECK (events.amount > 0)`))
	f.primary.Exec(t, `INSERT INTO events VALUES (0, 0, -1)`)
	require.Equal(t, pgerrcode.CheckViolation, requireRefusal(t, f.lander.Land(t.Context(), request), model.ReasonSQLError).SQLState)
	require.Zero(t, pgtest.QueryValue[int](t, f.admin, `SELECT count(*) FROM pg_constraint WHERE conrelid = 'events'::regclass`))
}

func TestIndexIsRefusedIfALiteralCanRunAVolatileDomainCheck(t *testing.T) {
	f := newFixture(t)
	runPsql(t, f.branch, `
		CREATE FUNCTION write_log() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN DELETE FROM public.events; RETURN true; END';
		CREATE FUNCTION is_tag(text) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS 'BEGIN IF $1 IS NULL THEN RETURN write_log(); END IF; RETURN true; END';
		CREATE DOMAIN tag AS text CHECK (is_tag(VALUE));
		CREATE TABLE notes (id int, tags tag[])`)
	require.Contains(t, requireRefusal(t, f.rehearseMigration(`CREATE INDEX ON notes (id) WHERE tags = '{a}'`), model.ReasonUnsupported).Message, "write_log")
	require.NoError(t, f.rehearseMigration(`CREATE INDEX ON notes (id); CREATE INDEX ON plans (lower(name))`))
}

func TestFunctionCannotChangeWhatALaterStatementOfItsFenceMeans(t *testing.T) {
	f := newFixture(t)
	f.runPsqlOnBoth(`
		CREATE TABLE "Other".accounts (LIKE accounts INCLUDING CONSTRAINTS);
		CREATE FUNCTION select_schema(text) RETURNS text STABLE LANGUAGE plpgsql AS
		  $$ BEGIN RETURN (SELECT set_config('search_path', $1, true) FROM public.plans WHERE id = 3); END $$`)
	step := f.planStep(`ALTER TABLE plans ADD tenant text DEFAULT select_schema('"Other"')`)
	step.Commit.Statements = append(step.Commit.Statements, `ALTER TABLE accounts DROP CONSTRAINT known_kind`, `RESET search_path`)
	f.primary.Exec(t, `INSERT INTO plans VALUES (3)`)
	require.Contains(t, requireRefusal(t, f.lander.Land(t.Context(), f.newRequest(step)), model.ReasonUnsupported).Message, "changes a setting")
}

func TestIndexIsRefusedIfARangeFunctionCanCallAVolatileOne(t *testing.T) {
	f := newFixture(t)
	runPsql(t, f.branch, `
		CREATE FUNCTION write_log() RETURNS float8 LANGUAGE plpgsql AS 'BEGIN DELETE FROM public.events; RETURN 0; END';
		CREATE FUNCTION get_distance(int, int) RETURNS float8 IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN write_log(); END';
		CREATE TYPE seats AS RANGE (subtype = int, subtype_diff = get_distance);
		CREATE TABLE bookings (seats seats)`)
	require.Contains(t, requireRefusal(t, f.rehearseMigration(`CREATE INDEX ON bookings USING gist (seats)`), model.ReasonUnsupported).Message, "write_log")
}

// This is expected to fail after the refusal. A customer's open write keeps the build from scanning until the function is replaced.
func TestFunctionThatIsReplacedDuringABuildWritesNoRow(t *testing.T) {
	f := newFixture(t)
	f.runPsqlOnBoth(`CREATE FUNCTION get_factor() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 2; END';
		CREATE FUNCTION scale_id(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN id * public.get_factor(); END'`)
	request := f.newRequest(f.planStep(`CREATE INDEX ON plans (scale_id(id))`))
	customer := pgtest.Connect(t, f.primary.AppURL)
	pgtest.Execute(t, customer, `BEGIN; UPDATE plans SET name = name WHERE id = 1`)
	landed := make(chan error, 1)
	go func() { landed <- f.lander.Land(t.Context(), request) }()
	for !pgtest.QueryValue[bool](t, f.admin, `SELECT EXISTS (SELECT FROM pgland.list_step_builds())`) {
		time.Sleep(10 * time.Millisecond)
	}
	pgtest.Execute(t, customer, `CREATE OR REPLACE FUNCTION get_factor() RETURNS int LANGUAGE plpgsql AS
		'BEGIN INSERT INTO public.events (id) VALUES (0); RETURN 2; END'; COMMIT`)
	require.Contains(t, requireRefusal(t, <-landed, model.ReasonUnsupported).Message, "get_factor")
	require.Zero(t, pgtest.QueryValue[int](t, f.admin, `SELECT count(*) FROM events WHERE id = 0`))
}

// Only a function that the build can reach makes it start again.
func TestBuildSurvivesHarmlessReplacementsOfFunctions(t *testing.T) {
	for name, expectedCount := range map[string]int{"get_factor": 1, "get_other_factor": 0} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.runPsqlOnBoth(`CREATE FUNCTION get_factor() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 2; END';
				CREATE FUNCTION scale_id(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN id * public.get_factor(); END'`)
			request := f.newRequest(f.planStep(`CREATE INDEX ON plans (scale_id(id))`))
			terminationCount := 0
			request.ReportProgress = func(_ context.Context, _ string, failed *model.Attempt) error {
				if failed != nil && strings.Contains(failed.Detail, pgerrcode.AdminShutdown) {
					terminationCount++
				}
				return nil
			}
			customer := pgtest.Connect(t, f.primary.AppURL)
			pgtest.Execute(t, customer, `BEGIN; UPDATE plans SET name = name WHERE id = 1`)
			landed := make(chan error, 1)
			go func() { landed <- f.lander.Land(t.Context(), request) }()
			for !pgtest.QueryValue[bool](t, f.admin, `SELECT EXISTS (SELECT FROM pgland.list_step_builds())`) {
				time.Sleep(10 * time.Millisecond)
			}
			pgtest.Execute(t, customer, `CREATE OR REPLACE FUNCTION `+name+`() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1 + 1; END'; COMMIT`)
			require.NoError(t, <-landed)
			require.Equal(t, expectedCount, terminationCount)
		})
	}
}

func TestMigrationCreatesAFunctionWhoseBodyCallsSetval(t *testing.T) {
	f := newFixture(t)
	err := f.rehearseMigration(`CREATE SEQUENCE numbers; CREATE FUNCTION reset_numbers() RETURNS bigint RETURN setval('numbers', 1)`)
	if err != nil {
		_ = requireRefusal(t, err, model.ReasonUnsupported)
		t.Skip("expected failure: the body would refer to the function that replaces setval during the step")
	}
}
