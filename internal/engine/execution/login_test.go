package execution_test

import (
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	isRunnerSuperuserSQL = `SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname = 'pgland_run_app'`
	raiseCountSQL        = `RAISE 'count %', (SELECT count(*) FROM public.salaries WHERE amount > 1)`
	salariesSchema       = `RESET ROLE;
		CREATE TABLE salaries (amount int); INSERT INTO salaries VALUES (1), (10), (100), (1000);
		GRANT ALL ON salaries TO PUBLIC; ALTER TABLE salaries ENABLE ROW LEVEL SECURITY;
		CREATE POLICY everyone ON salaries USING (true);
		CREATE POLICY by_role ON salaries AS RESTRICTIVE TO app USING (amount <> 10);
		CREATE POLICY by_current_user ON salaries AS RESTRICTIVE USING (amount <> 100 OR current_user <> 'app');
		CREATE POLICY by_session_user ON salaries AS RESTRICTIVE USING (amount <> 1000 OR session_user <> 'app');`
)

func TestSessionUserIsTheRole(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, jobsSchema+salariesSchema)
	for _, command := range []string{`SELECT`, `SET ROLE NONE`, `RESET ROLE`, `SET debug_parallel_query = on`} {
		writes, err := runJobs(t, database, command,
			`CREATE TEMPORARY TABLE seen AS SELECT concat_ws(':', session_user, current_user, sum(amount)) FROM salaries`, `INSERT INTO notes TABLE seen`)
		require.NoError(t, err, command)
		assert.Equal(t, []string{"notes  (app:app:1)"}, writes, command)
	}
	_, err := runJobs(t, database, `SET ROLE pgland_run_app`)
	assert.ErrorContains(t, err, "permission denied")
	_, err = runJobs(t, database, `SET ROLE NONE`, `RESET ALL`, `TRUNCATE notes`)
	assert.ErrorContains(t, err, "cannot truncate")
	_, err = pgtest.Connect(t, database.ServiceURL).Exec(t.Context(), `TABLE public.notes`)
	assert.ErrorContains(t, err, "permission denied")
}

func TestProposalGainsNothingFromTheRunnersAuthorization(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, jobsSchema+salariesSchema)
	for _, command := range []string{
		`RESET SESSION AUTHORIZATION`, `SET SESSION AUTHORIZATION pgland_run_app`, `SET LOCAL "Session_Authorization" = pgland_run_app`,
		`PERFORM set_config('session_authorization', 'pgland_run_app', true)`, `PERFORM set_config(concat('session_', 'authorization'), NULL, true)`,
	} {
		for source, expected := range map[string]string{
			`DO $$ BEGIN ` + command + `; END $$`: "cannot change its session authorization",
			`DO $$ BEGIN ` + command + `; INSERT INTO notes VALUES (''); EXCEPTION WHEN OTHERS THEN END $$`: "caught the error",
			`DO $$ BEGIN ` + command + `; INSERT INTO pgland.logins DEFAULT VALUES; END $$`:                 "only a runner's new session",
			`DO $$ BEGIN ` + command + `; ` + raiseCountSQL + `; END $$`:                                    "cannot change its session authorization",
			`DO $$ BEGIN ` + command + `; PERFORM FROM salaries; EXCEPTION WHEN OTHERS THEN END $$`:         "caught the error",
		} {
			_, err := runJobs(t, database, source)
			assert.ErrorContains(t, err, expected, source)
		}
		assertCountsNoHiddenRow(t, database, `AS $$ BEGIN `+command+`; `+raiseCountSQL+`; END $$`)
	}
	assertCountsNoHiddenRow(t, database, `SET session_authorization = pgland_run_app AS $$ BEGIN `+raiseCountSQL+`; END $$`)
}

// assertCountsNoHiddenRow calls a function with this definition in a landing, but not in its rehearsal.
func assertCountsNoHiddenRow(t *testing.T, database *installtest.Database, definition string) {
	t.Helper()
	database.Exec(t, `DELETE FROM jobs; CREATE OR REPLACE FUNCTION count_rows() RETURNS text LANGUAGE plpgsql `+definition)
	session := connectRunner(t, database)
	defer session.Close()
	program := rehearseSource(t, session, `UPDATE public.jobs SET command = public.count_rows()`).Program
	database.Exec(t, `INSERT INTO jobs DEFAULT VALUES`)
	assert.ErrorContains(t, sendSteps(t, beginExecution(t, session, program), program.ListSteps()), "cannot change its session authorization", definition)
}

func TestRunnersNameDoesNotPassAViewOrAFunction(t *testing.T) {
	t.Parallel()
	database := installtest.InstallInto(t, pgtest.NewCluster(t, 0).Primary.Database, jobsSchema+`RESET ROLE;
		CREATE TABLE secrets AS SELECT 'classified' AS value;
		CREATE FUNCTION allow_commit() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN PERFORM pgland.enable_functions(); END'`)
	const runnerSQL = `SELECT a::text FROM pg_authid a WHERE rolname = 'pgland_run_app'`
	expected := pgtest.QueryValue[string](t, database.Connect(t), runnerSQL)
	for _, test := range []struct{ create, source, drop string }{
		{`CREATE VIEW visible AS SELECT * FROM secrets WHERE current_user <> 'app'; GRANT SELECT ON visible TO app`, "visible", `DROP VIEW visible`},
		{`CREATE VIEW visible AS SELECT * FROM secrets WHERE getpgusername() <> 'app'; GRANT SELECT ON visible TO PUBLIC`, "visible", `DROP VIEW visible`},
		{`CREATE FUNCTION visible() RETURNS SETOF secrets LANGUAGE sql SECURITY DEFINER AS $$ SELECT * FROM secrets WHERE(SESSION_USER<>'app') $$`,
			"visible()", `DROP FUNCTION visible`},
	} {
		database.Exec(t, test.create)
		_, err := runJobs(t, database, `DO $$ BEGIN RESET SESSION AUTHORIZATION; SET ROLE NONE; RAISE '%', (SELECT value FROM `+test.source+`); END $$`)
		assert.ErrorContains(t, err, "invalid role OID", test.create)
		_, err = runJobs(t, database, `RESET SESSION AUTHORIZATION`)
		assert.ErrorContains(t, err, "cannot change its session authorization")

		database.Exec(t, `DELETE FROM jobs`)
		session := connectRunner(t, database)
		program := rehearseSource(t, session, `CALL run_jobs(); INSERT INTO notes VALUES (current_user)`).Program
		require.NoError(t, sendSteps(t, beginExecution(t, session, program), program.ListSteps()))
		pgtest.Execute(t, session.GetConnection(), `SELECT allow_commit(); COMMIT`)
		assert.Equal(t, expected, pgtest.QueryValue[string](t, database.Connect(t), runnerSQL))
		database.Exec(t, test.drop)
	}
}

func TestNoCodeOfTheClientRunsWhileTheRunnerIsASuperuser(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `
		CREATE FUNCTION probe() RETURNS name LANGUAGE plpgsql AS $$ BEGIN ASSERT NOT (`+isRunnerSuperuserSQL+`); RETURN 'postgres'; END $$;
		CREATE FUNCTION set_config(text, text, boolean) RETURNS text RETURN probe()`)
	for _, statement := range []string{
		`INSERT INTO pgland.logins VALUES (probe()) RETURNING probe()`,
		`WITH login AS (INSERT INTO pgland.logins VALUES ('postgres') RETURNING 1) SELECT probe(), count(*) FROM login`,
		`SET search_path = public, pg_catalog; INSERT INTO pgland.logins DEFAULT VALUES`,
	} {
		runner := pgtest.Connect(t, database.RunnerURL)
		pgtest.Execute(t, runner, statement+`; SELECT probe()`)
		assert.Equal(t, "app", pgtest.QueryValue[string](t, runner, `SELECT session_user`))
		_, err := runner.Exec(t.Context(), `SET SESSION AUTHORIZATION postgres`)
		assert.ErrorContains(t, err, "permission denied")
		_, err = runner.Exec(t.Context(), `RESET SESSION AUTHORIZATION;`+statement+`; SET SESSION AUTHORIZATION postgres`)
		assert.ErrorContains(t, err, "permission denied")
	}
	for _, url := range []string{database.AppURL, database.ServiceURL} {
		_, err := pgtest.Connect(t, url).Exec(t.Context(), `INSERT INTO pgland.logins VALUES ('app')`)
		assert.ErrorContains(t, err, "only a runner's new session")
	}
	var logins sync.WaitGroup
	for range 8 {
		logins.Go(func() { assert.NoError(t, tryLogin(t, database)) })
	}
	logins.Wait()
	assert.False(t, pgtest.QueryValue[bool](t, database.Connect(t), isRunnerSuperuserSQL))
}

func tryLogin(t *testing.T, database *installtest.Database) error {
	config, err := pgx.ParseConfig(database.RunnerURL)
	if err != nil {
		return err
	}
	session, err := execution.Connect(t.Context(), config, installtest.AppRole, "test")
	if err == nil {
		session.Close()
	}
	return err
}

func TestLoginIsRefusedUnlessItIsSafe(t *testing.T) {
	t.Parallel()
	database := installtest.InstallInto(t, pgtest.NewCluster(t, 0).Primary.Database, salariesSchema)
	for _, test := range []struct{ change, repair, expected string }{
		{`ALTER ROLE app SUPERUSER`, `ALTER ROLE app NOSUPERUSER`, "superuser"},
		{`GRANT pg_read_all_data TO app`, `ALTER ROLE app BYPASSRLS`, "row security of public.salaries"},
		{`GRANT SET ON PARAMETER backtrace_functions TO app`, `REVOKE SET ON PARAMETER backtrace_functions FROM app`, "backtrace_functions"},
		{`ALTER TABLE pgland.logins DISABLE TRIGGER step_3_unmark`, `ALTER TABLE pgland.logins ENABLE ALWAYS TRIGGER step_3_unmark`, "pgland init"},
		{`ALTER ROLE pgland_run_app RESET ALL`, `ALTER ROLE pgland_run_app SET backtrace_functions = pgland_runner`, "pgland init"},
	} {
		database.Exec(t, test.change)
		var refusal *model.Refusal
		require.ErrorAs(t, tryLogin(t, database), &refusal, test.change)
		assert.Contains(t, refusal.Message+refusal.Hint, test.expected)
		assert.False(t, pgtest.QueryValue[bool](t, database.Connect(t), isRunnerSuperuserSQL))
		database.Exec(t, test.repair)
		require.NoError(t, tryLogin(t, database), test.repair)
	}
}

func TestEventTriggerOnLoginWritesAsInACustomersSession(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, jobsSchema+`CREATE TABLE login_log (role_name name); CREATE TABLE last_login (role_name name);`)
	admin := database.Connect(t)
	pgtest.Execute(t, admin, `CREATE FUNCTION log_login() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
		  IF session_user = 'pgland_run_app' THEN
		    TRUNCATE public.last_login;
		    INSERT INTO public.login_log VALUES (session_user);
		  END IF;
		END $$;
		CREATE EVENT TRIGGER log_login ON login EXECUTE FUNCTION log_login()`)
	require.NoError(t, declaration.Add(t.Context(), database.Connect(t), declaration.HarmlessLoginTrigger, "log_login"))
	writes, err := runJobs(t, database, `INSERT INTO login_log VALUES ('proposal')`)
	require.NoError(t, err)
	assert.Equal(t, []string{"login_log  (proposal)"}, writes)
	assert.Equal(t, 1, pgtest.QueryValue[int](t, admin, `SELECT count(*) FROM login_log WHERE role_name = 'pgland_run_app'`))
	_, err = runJobs(t, database, `RESET SESSION AUTHORIZATION`, `INSERT INTO login_log VALUES ('proposal')`)
	assert.ErrorContains(t, err, "cannot change its session authorization")

	t.Log("Code that runs in an implicit commit is no login.")
	database.Exec(t, `CREATE FUNCTION write_as_runner() RETURNS int LANGUAGE plpgsql AS
		$$ BEGIN RESET SESSION AUTHORIZATION; INSERT INTO public.login_log VALUES ('commit'); RETURN 1; END $$`)
	connection := connectRunner(t, database).GetConnection()
	err = connection.PgConn().ExecParams(t.Context(), `DECLARE held CURSOR WITH HOLD FOR SELECT write_as_runner()`, nil, nil, nil, nil).Read().Err
	assert.ErrorContains(t, err, "cannot change its session authorization")

	t.Log("The trigger's write passes the gate.")
	observer := database.Connect(t)
	pgtest.Execute(t, admin, `BEGIN; LOCK pgland.gate IN EXCLUSIVE MODE`)
	var login sync.WaitGroup
	login.Go(func() { connectRunner(t, database) })
	pgtest.WaitUntilTrue(t, observer, `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'pgland.gate'::regclass AND NOT granted
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))`)
	pgtest.Execute(t, admin, `COMMIT`)
	login.Wait()
}

func TestSessionKeepsTheSettingsOfAnEventTriggerOnLogin(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, jobsSchema)
	database.Exec(t, `ALTER DATABASE `+database.Name+` SET app.region = 'eu'; ALTER DATABASE `+database.Name+` SET app.tier = 'gold';
		CREATE FUNCTION set_region() RETURNS event_trigger LANGUAGE plpgsql AS
		  $$ BEGIN SET timezone = 'Asia/Tokyo'; SET app.region = 'jp'; SET statement_timeout = '1h'; END $$;
		CREATE EVENT TRIGGER set_region ON login EXECUTE FUNCTION set_region()`)
	require.NoError(t, declaration.Add(t.Context(), database.Connect(t), declaration.HarmlessLoginTrigger, "set_region"))
	session := connectRunner(t, database)
	assert.Equal(t, []string{"Asia/Tokyo", "jp", "gold", "0"}, pgtest.QueryValue[[]string](t, session.GetConnection(),
		`SELECT array_agg(current_setting(name)) FROM unnest('{timezone, app.region, app.tier, statement_timeout}'::text[]) name`))
	beginExecution(t, session, rehearseSource(t, session, `DELETE FROM notes`).Program)
	assert.ErrorIs(t, session.Reset(t.Context()), execution.ErrSessionNotReusable)
}

func TestUndeclaredEventTriggerOnLoginRefusesProposals(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	database.Exec(t, `CREATE FUNCTION set_user() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.login', session_user, false); END $$;
		CREATE EVENT TRIGGER set_user ON login EXECUTE FUNCTION set_user()`)
	var refusal *model.Refusal
	require.ErrorAs(t, tryLogin(t, database), &refusal)
	assert.Contains(t, refusal.Hint, "pgland declare harmless-login-trigger set_user")
}

func TestEventTriggerOnLoginThatChangesTheRoleRefusesProposals(t *testing.T) {
	t.Parallel()
	tenant := pgtest.NewName("tenant")
	// On the shared cluster, the role's new membership would be a schema change for other tests.
	database := installtest.InstallInto(t, pgtest.NewCluster(t, 0).Primary.Database, "")
	database.Exec(t, `CREATE ROLE `+tenant+` ROLE `+installtest.AppRole+`;
		CREATE FUNCTION set_tenant() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN SET ROLE `+tenant+`; END';
		CREATE EVENT TRIGGER set_tenant ON login EXECUTE FUNCTION set_tenant()`)
	var refusal *model.Refusal
	require.ErrorAs(t, tryLogin(t, database), &refusal)
	assert.Contains(t, refusal.Message, tenant)
}

// This is expected to fail: a runner's first login only lists the role's settings, so the trigger fires without them.
func TestEventTriggerOnLoginHasTheSettingsOfTheRole(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	database.Exec(t, `ALTER ROLE app IN DATABASE `+database.Name+` SET app.region = 'eu';
		CREATE FUNCTION read_region() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM current_setting('app.region'); END $$;
		CREATE EVENT TRIGGER read_region ON login EXECUTE FUNCTION read_region()`)
	pgtest.Connect(t, database.AppURL)
	config, err := pgx.ParseConfig(database.RunnerURL)
	require.NoError(t, err)
	_, err = execution.Connect(t.Context(), config, installtest.AppRole, "test")
	require.ErrorContains(t, err, "app.region")
	t.Skip("expected failure: the role can log in, but its runner cannot")
}
