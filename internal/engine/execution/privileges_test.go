package execution_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const jobsSchema = `
	CREATE TABLE jobs (id serial PRIMARY KEY, command text);
	CREATE TABLE notes (body text);
	CREATE PROCEDURE run_jobs() LANGUAGE plpgsql AS $$
	DECLARE job jobs; BEGIN FOR job IN SELECT * FROM jobs ORDER BY id LOOP EXECUTE job.command; END LOOP; END $$;`

// runJobs rehearses with no job, and then executes commands as dynamic SQL, as a landing would.
func runJobs(t *testing.T, database *installtest.Database, commands ...string) ([]string, error) {
	t.Helper()
	session := connectRunner(t, database)
	defer session.Close()
	database.Exec(t, `DELETE FROM jobs`)
	program := rehearseSource(t, session, "-- pgland:lock-independent\nCALL run_jobs()").Program
	_, err := database.Connect(t).Exec(t.Context(), `INSERT INTO jobs (command) SELECT unnest($1::text[])`, commands)
	require.NoError(t, err)
	transaction := beginExecution(t, session, program)
	err = sendSteps(t, transaction, program.ListSteps())
	return formatWrites(transaction.GetOutcome().RowWrites), err
}

func TestSchemaChangeWithoutAnEventTriggerIsRefused(t *testing.T) {
	t.Parallel()
	database := installtest.InstallInto(t, pgtest.NewCluster(t, 0).Primary.Database, jobsSchema+`CREATE INDEX by_body ON notes (body);
		RESET ROLE; CREATE ROLE heirs ROLE app; GRANT ALL ON SCHEMA public TO heirs`)
	for _, command := range []string{
		`EXPLAIN ANALYZE CREATE TABLE copied AS TABLE notes`,
		`EXPLAIN ANALYZE SELECT * INTO copied FROM notes`,
		`EXPLAIN ANALYZE CREATE MATERIALIZED VIEW copied AS TABLE notes`,
		`DO $$ BEGIN EXECUTE 'EXPLAIN ANALYZE CREATE UNLOGGED TABLE copied AS SELECT WITH NO DATA'; EXCEPTION WHEN OTHERS THEN END $$`,
		`CLUSTER notes USING by_body`,
		`REASSIGN OWNED BY app TO heirs`,
		`CREATE FUNCTION permanent() RETURNS int RETURN 1`,
	} {
		_, err := runJobs(t, database, command)
		var refusal *model.Refusal
		if assert.ErrorAs(t, err, &refusal, command) {
			assert.Equal(t, model.ReasonUnsupported, refusal.Reason, refusal.Message)
		}
	}
	_, err := runJobs(t, database, `EXPLAIN ANALYZE CREATE TEMPORARY TABLE copied AS TABLE notes`)
	assert.NoError(t, err)
}

func TestIrreversibleCallThatTheRehearsalDidNotReachFails(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, jobsSchema+`CREATE SEQUENCE numbers;
		CREATE VIEW restarted AS SELECT setval('numbers', 50);
		CREATE FUNCTION restart() RETURNS bigint RETURN setval('numbers', 50);
		RESET ROLE; GRANT EXECUTE ON FUNCTION pg_stat_reset TO app;
		CREATE FUNCTION restart_by_oid() RETURNS bigint SECURITY DEFINER RETURN setval('numbers', 50);
		CREATE FUNCTION restart_by_view() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS $$ TABLE restarted $$;
		CREATE FUNCTION restart_by_name() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS $$ SELECT setval('numbers', 50) $$`)
	for _, command := range []string{
		`SELECT setval('numbers', 50)`, `SELECT pg_catalog.setval('numbers', 50, false)`, `TABLE restarted`,
		`SELECT restart()`, `SELECT restart_by_oid()`, `SELECT restart_by_view()`, `SELECT restart_by_name()`, `SELECT pg_stat_reset()`,
		`SELECT pg_terminate_backend(pg_backend_pid())`, `SELECT pg_logical_emit_message(false, 'prefix', 'text')`,
	} {
		_, err := runJobs(t, database, command)
		assert.ErrorAs(t, err, new(*model.Refusal), command)
		assert.ErrorContains(t, err, "whose effect a refusal could not undo", command)
		_, err = runJobs(t, database, catchErrors(command))
		assert.ErrorContains(t, err, "caught the error", command)
	}
	assert.Equal(t, 1, pgtest.QueryValue[int](t, database.Connect(t), `SELECT nextval('numbers')`))
}

func catchErrors(command string) string {
	return `DO $do$ BEGIN EXECUTE $command$` + command + `$command$; EXCEPTION WHEN OTHERS OR assert_failure THEN END $do$`
}

func TestCaughtSchemaChangeIsRefused(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, jobsSchema)
	for _, command := range []string{`TRUNCATE notes`, `ALTER TABLE notes ADD id int`, `DROP TABLE notes`} {
		_, err := runJobs(t, database, catchErrors(command))
		assert.ErrorContains(t, err, "caught the error", command)
	}
	_, err := runJobs(t, database, catchErrors(`SELECT 1 / 0`))
	assert.NoError(t, err)
}

func TestGrantOnADisabledFunctionSucceedsAfterTheLanding(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, jobsSchema+salariesSchema+`CREATE FUNCTION http_post() RETURNS int RETURN 1;
		CREATE FUNCTION allow_commit() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN PERFORM pgland.enable_functions(); END'`)
	admin := database.Connect(t)
	const catalogsSQL = `SELECT concat(ARRAY(SELECT p FROM pg_policy p ORDER BY oid), ARRAY(SELECT p FROM pg_proc p WHERE proname = 'setval' ORDER BY oid))`
	expected := pgtest.QueryValue[string](t, admin, catalogsSQL)
	for _, command := range []string{
		`GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO app`, `DO $$ BEGIN EXECUTE 'REVOKE ALL ON FUNC' || 'TION http_post FROM app'; END $$`,
		`CREATE OR REPLACE FUNCTION http_post() RETURNS int RETURN 2`,
	} {
		session := connectRunner(t, database)
		beginExecution(t, session, rehearseSource(t, session, `CALL run_jobs()`).Program)
		commandErrors := make(chan error, 1)
		go func() {
			_, err := admin.Exec(t.Context(), command)
			commandErrors <- err
		}()
		pgtest.WaitUntilTrue(t, database.Connect(t), `SELECT count(*) > 0 FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'`)
		pgtest.Execute(t, session.GetConnection(), `SELECT allow_commit(); COMMIT`)
		assert.NoError(t, pgtest.ReceiveValue(t, commandErrors), command)
	}
	assert.Equal(t, expected, pgtest.QueryValue[string](t, admin, catalogsSQL))
}

func TestTableOfASchemaThatTheRoleCannotUseIsNotReadable(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `RESET ROLE; CREATE SCHEMA private; CREATE TABLE private.keys (secret text); GRANT ALL ON private.keys TO app;
		CREATE PROCEDURE add_key() SECURITY DEFINER LANGUAGE sql AS $$ INSERT INTO private.keys VALUES (random()) $$`)
	rehearsed := rehearseSource(t, connectRunner(t, database), `CALL add_key()`)
	assert.EqualValues(t, 1, rehearsed.Result.CountWrites())
	assert.Empty(t, rehearsed.Evidence.ReadableTables)
}

func TestRowImagesOfAParentOmitTheColumnsOfItsChildren(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, jobsSchema+`CREATE TABLE people (name text, note text, visits int); RESET ROLE;
		CREATE TABLE staff (visits int, secret text, note text, name text); ALTER TABLE staff INHERIT people;
		INSERT INTO staff VALUES (0, 'hidden, "really"', NULL, E'a,"b"\\')`)
	const update = `UPDATE people SET visits = visits + 1`
	writes, err := runJobs(t, database, update, `INSERT INTO notes SELECT images[1] LIKE '%hidden%' FROM pgland.list_row_versions('people'::regclass, true, 0)`)
	require.NoError(t, err)
	assert.Contains(t, writes, "notes  (false)")
	rehearsed := rehearseSource(t, connectRunner(t, database), update+`;
		-- pgland:effect webhook
		SELECT 'k' AS idempotency_key, to_jsonb(p) AS payload FROM pgland_old.people p`)
	assert.JSONEq(t, `{"name": "a,\"b\"\\", "note": null, "visits": 0}`, string(rehearsed.Effects[0].Payload))
}
