package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

// userCodeSQL has functions that fail if a superuser runs them, in each position in which PostgreSQL calls one.
const userCodeSQL = `
	CREATE FUNCTION get_limit() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
	  ASSERT NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user), 'a superuser ran the code of a user';
	  RETURN 5;
	END $$;
	CREATE TYPE region AS ENUM ('eu', 'us');
	CREATE FUNCTION parse_region(text) RETURNS region LANGUAGE plpgsql AS $$ BEGIN RAISE 'the cast is not the input function'; END $$;
	CREATE CAST (text AS region) WITH FUNCTION parse_region(text);
	CREATE TABLE totals (region region PRIMARY KEY, amount int);
	CREATE INDEX ON totals (amount) WHERE amount > get_limit();
	INSERT INTO totals VALUES ('eu', 1), ('us', 2);
	CREATE FUNCTION subtract(upper_bound int, lower_bound int) RETURNS float8 LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
	  PERFORM public.get_limit() + upper_bound;
	  RETURN upper_bound - lower_bound;
	END $$;
	CREATE TYPE span AS RANGE (subtype = int, subtype_diff = subtract);
	CREATE TABLE slots (id int PRIMARY KEY, booking_count int, hours span);
	INSERT INTO slots SELECT id, 0, span(id, id + 5) FROM generate_series(1, 300) id;`

func TestRowLocksRunNoUserCodeAsSuperuser(t *testing.T) {
	f := newIsolatedFixture(t, userCodeSQL)
	f.requireLanded(f.prepare(`UPDATE totals SET amount = amount + 1 WHERE region = 'eu'`))
	assert.Equal(t, 2, pgtest.QueryValue[int](t, f.customer, `SELECT amount FROM totals WHERE region = 'eu'`))
}

func TestRowsThatTheRoleCannotLockAreLockedAsTheirOwner(t *testing.T) {
	f := newFixture(t, userCodeSQL)
	owner := pgtest.NewName("owner")
	f.Exec(t, `CREATE ROLE `+owner+`; ALTER TABLE totals OWNER TO `+owner+`; ALTER TABLE slots ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	session := f.connectRunner()
	defer session.Close()
	runner := session.GetConnection()
	pgtest.Execute(t, runner, `BEGIN; SELECT pgland.begin_execution('secret', 1)`)
	const groups = `format('[{"table": %s, "columns": ["id"], "keys": [["1"], ["2"]], "mode": "UPDATE"},
		{"table": %s, "columns": ["region"], "keys": [["eu"]], "mode": "UPDATE"}, {"table": %s, "columns": ["id"], "keys": [["1"]], "mode": "UPDATE"}]',
		'accounts'::regclass::oid, 'totals'::regclass::oid, 'slots'::regclass::oid)::jsonb`
	pgtest.Execute(t, runner, `SELECT pgland.wait_for_committing_holders('secret', `+groups+`, '1s')`)
	assert.Equal(t, "{2,1,0}", pgtest.QueryValue[string](t, runner, `SELECT pgland.lock_rows('secret', `+groups+`, '0')::text`))
	assert.Zero(t, pgtest.QueryValue[int](t, runner, `SELECT count(*) FROM pg_proc WHERE starts_with(proname, 'execute_query_')`))
	_, err := f.Connect(t).Exec(t.Context(), `SET ROLE `+owner+`; SELECT FROM totals WHERE region = 'eu' FOR UPDATE NOWAIT`)
	require.ErrorContains(t, err, "could not obtain lock")
}

func TestImageTablesRunNoUserCodeAsSuperuser(t *testing.T) {
	f := newFixture(t, userCodeSQL)
	f.requireLanded(f.prepare(`DO $$ BEGIN UPDATE slots SET booking_count = booking_count + 1; END $$;
		-- pgland:check incremented
		SELECT id FROM pgland_new.slots n JOIN pgland_old.slots o USING (id) WHERE n.booking_count <> o.booking_count + 1`))
	assert.Equal(t, 300, pgtest.QueryValue[int](t, f.customer, `SELECT sum(booking_count) FROM slots`))
}

func TestQueueReplacesNoFunctionOfAnotherOwner(t *testing.T) {
	f := newFixture(t, noteTriggerSQL)
	f.queuesUpdates = true
	f.rewritesSteps = true
	f.Exec(t, `DO $$ BEGIN EXECUTE (SELECT format('ALTER FUNCTION %s OWNER TO CURRENT_USER', tgfoid::regproc)
		FROM pg_trigger WHERE tgrelid = 'notes'::regclass AND NOT tgname ^@ 'pgland'); END $$`)
	rehearsed, err := f.rehearse(insertNotesSQL)
	require.NoError(t, err)
	assert.Nil(t, rehearsed.Evidence.Queued)
	assert.Contains(t, rehearsed.Evidence.QueueRestriction, "does not own function")
	assert.Contains(t, rehearsed.Evidence.QueueRestriction, "\nHave an administrator run `pgland declare queueable 'public.count_note()'`")
	f.Exec(t, `INSERT INTO pgland.declarations SELECT 'queueable', 'function', 'public.count_note()', oid, 0, pgland.compute_definition_digest(oid)
		FROM pg_proc WHERE proname = 'count_note'`)
	_, err = f.landWithQueue(insertNotesSQL, func() {})
	require.NoError(t, err)
}

func TestQueueReplacesAFunctionOfAnotherOwnerThatEnforcesNoRule(t *testing.T) {
	f := newFixture(t, "")
	f.queuesUpdates = true
	f.rewritesSteps = true
	f.Exec(t, `CREATE FUNCTION post() RETURNS int LANGUAGE plpgsql AS 'BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = 1; RETURN 1; END';
		CREATE FUNCTION refund() RETURNS int LANGUAGE sql AS 'SELECT POST()'`)
	source := formatLoop(`PERFORM refund();`)
	_, err := f.landWithQueue(source, func() { f.write(`UPDATE accounts SET balance = 100 WHERE id = 1`) })
	require.NoError(t, err)
	assert.Equal(t, "114", f.queryText(`SELECT balance FROM accounts WHERE id = 1`))
	for _, definition := range []string{
		`RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT refund()'`,
		`RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE TG_ARGV[0]; END'`,
		`RETURNS int RETURN refund()`,
	} {
		f.Exec(t, `DROP FUNCTION IF EXISTS enforce; CREATE FUNCTION enforce() `+definition)
		rehearsed, err := f.rehearse(source)
		require.NoError(t, err)
		assert.Contains(t, rehearsed.Evidence.QueueRestriction, "does not own function", definition)
	}
}
