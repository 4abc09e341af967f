package landing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// landInOrder lands each source after the last one's session is back in the pool.
func (f *fixture) landInOrder(sources ...string) {
	f.t.Helper()
	for _, source := range sources {
		f.requireLanded(f.prepare(source))
		f.lander.WaitForSessionResets()
	}
}

func TestCustomSettingIsUndefinedUntilTheProposalSetsIt(t *testing.T) {
	t.Parallel()
	const read = `INSERT INTO notes VALUES (8, coalesce(current_setting('app.actor', true), 'system'));`
	for name, sources := range map[string][]string{
		"earlier proposal": {`SET LOCAL app.actor = 'ann'; INSERT INTO notes VALUES (7, '')`, read},
		"dynamic SQL":      {`DO $$ BEGIN EXECUTE 'SET LOCAL app.' || 'actor = ann'; END $$; INSERT INTO notes VALUES (7, '')`, read},
		"own dry run":      {read + `SELECT set_config('app.actor', 'ann', true)`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			f.landInOrder(sources...)
			assert.Equal(t, "system", f.queryText(`SELECT note FROM notes WHERE account_id = 8`))
		})
	}
}

func TestRandomSeedDoesNotOutliveItsProposal(t *testing.T) {
	f := newFixture(t, "")
	for range 2 {
		f.landInOrder(`SELECT setseed(0.5); INSERT INTO notes VALUES (7, '')`, `INSERT INTO notes VALUES (8, random())`)
	}
	assert.Equal(t, "2", f.queryText(`SELECT count(DISTINCT note) FROM notes WHERE account_id = 8`))
}

func TestRowImagesIgnoreOutputSettings(t *testing.T) {
	t.Parallel()
	const schema = `CREATE TABLE invoices (id int PRIMARY KEY, due date, rate float8, grace interval); INSERT INTO invoices VALUES (1, '2027-01-01', 1, '0');
		CREATE FUNCTION set_due(due text) RETURNS void LANGUAGE sql SET DateStyle = 'SQL, DMY' AS 'UPDATE invoices SET due = $1::date WHERE id = 1';`
	for name, test := range map[string]struct{ change, column string }{
		"function DateStyle": {`SELECT set_due('04/03/2027')`, "due"},
		"float digits":       {`SET LOCAL extra_float_digits = 0; UPDATE invoices SET rate = 0.1::float8 + 0.2::float8; RESET extra_float_digits`, "rate"},
		"interval style":     {`SET LOCAL IntervalStyle = sql_standard; UPDATE invoices SET grace = interval '-1 day -2 hours'; RESET IntervalStyle`, "grace"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, schema)
			f.requireLanded(f.prepare(test.change + ";\n-- pgland:effect webhook\nSELECT 'k' AS idempotency_key, to_jsonb(" + test.column + ") AS payload FROM pgland_new.invoices"))
			assert.Equal(t, f.queryText(`SELECT to_jsonb(`+test.column+`) FROM invoices`), f.queryText(`SELECT payload FROM decrypted_effects`))
		})
	}
}

func TestLastvalIsThatOfTheProposalsOwnSequence(t *testing.T) {
	t.Parallel()
	for strategy, slowIndexes := range map[string][]int{"direct": nil, "slow statement": {0}, "slow effect": {2}} {
		t.Run(strategy, func(t *testing.T) {
			f := newFixture(t, "")
			f.requireLanded(f.prepare(`INSERT INTO ledger (account_id, amount) VALUES (9, 1); INSERT INTO notes VALUES (9, lastval());
				-- pgland:effect webhook
				SELECT 'first' AS idempotency_key, to_jsonb(lastval()) AS payload;
				-- pgland:effect webhook
				SELECT 'second' AS idempotency_key, to_jsonb(lastval()) AS payload`, slowIndexes...))
			assert.Equal(t, f.queryText(`SELECT id FROM ledger WHERE account_id = 9`), f.queryText(`SELECT string_agg(value, ' ') FROM (
				SELECT note FROM notes WHERE account_id = 9 UNION SELECT payload::text FROM decrypted_effects) landed (value)`))
		})
	}
}

func TestLandingHasTheCurrentSettingsOfItsRole(t *testing.T) {
	f := newFixture(t, "")
	f.landInOrder(`INSERT INTO notes VALUES (7, '')`)
	f.Exec(t, `ALTER ROLE app IN DATABASE `+f.Name+` SET DateStyle = German`)
	f.landInOrder(`INSERT INTO notes VALUES (8, date '2027-03-04')`)
	assert.Equal(t, "04.03.2027", f.queryText(`SELECT note FROM notes WHERE account_id = 8`))
}

func TestLandingWithDynamicSQLLeavesTheFunctionsAsTheyWere(t *testing.T) {
	f := newFixture(t, "")
	const functionsSQL = `SELECT md5(string_agg(p::text, '' ORDER BY oid)) FROM pg_proc p`
	expected := f.queryText(functionsSQL)
	f.landInOrder(`INSERT INTO notes VALUES (8, 'DELETE FROM notes'); DO $$ BEGIN EXECUTE (SELECT note FROM notes WHERE account_id = 8); END $$`)
	assert.Equal(t, expected, f.queryText(functionsSQL))
}

// The new event is of 2 January only in New York, and the check finds it only in the schema tenant.
func TestViewsUseTheSettingsOfTheirSteps(t *testing.T) {
	f := newFixture(t, `CREATE SCHEMA tenant; CREATE TABLE tenant.events (id int PRIMARY KEY, at timestamptz, count int DEFAULT 0);
		INSERT INTO tenant.events VALUES (1, '2027-01-02 12:00+00'), (2, '2027-01-02 01:00+00');`)
	request := f.prepare(`-- pgland:drift 1000%
		SET LOCAL timezone = 'America/New_York'; SET search_path = tenant; UPDATE events SET count = count + 1 WHERE date(at) = '2027-01-02';`, 2)
	request.Evidence.Rewrites[2].KeyedDuration = time.Millisecond
	f.beforeFence = func() { f.write(`INSERT INTO tenant.events VALUES (3, '2027-01-03 01:00+00')`) }
	current := f.lander.NewLanding(request)
	_, err := current.Attempt(t.Context())
	require.NoError(t, err)
	assert.True(t, current.GetPlan().Steps[2].UsesView)
	assert.Equal(t, "{1,0,1}", f.queryText(`SELECT array_agg(count ORDER BY id) FROM tenant.events`))
}

func TestRewriteIsNotUsedUnderOtherSettingsThanInTheRehearsal(t *testing.T) {
	f := newFixture(t, `CREATE TABLE events (id int PRIMARY KEY, at timestamptz, count int DEFAULT 0);
		INSERT INTO events VALUES (1, '2027-01-02 01:00+00'), (2, '2027-01-03 01:00+00'); UPDATE notes SET note = 'UTC';`)
	request := f.prepare(`SELECT set_config('timezone', min(note), true) FROM notes; UPDATE events SET count = count + 1 WHERE date(at) = '2027-01-02';`, 1)
	require.True(t, request.Evidence.Rewrites[1].HasView)
	request.Evidence.Rewrites[1].KeyedDuration = time.Millisecond
	f.write(`UPDATE notes SET note = 'America/New_York'`)
	f.requireLanded(request)
	assert.Equal(t, "{0,1}", f.queryText(`SELECT array_agg(count ORDER BY id) FROM events`))
}

func TestClockLiteralOfAFunctionIsNotThatOfAnEarlierProposal(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION add_note() RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO notes VALUES (8, timestamptz 'now' = now()); END $$;`)
	f.landInOrder(`SELECT add_note()`, `SELECT add_note()`)
	assert.Equal(t, "{true,true}", f.queryText(`SELECT array_agg(note) FROM notes WHERE account_id = 8`))
}

func TestTemporaryTableOfAnEarlierProposalDoesNotFixTempBuffers(t *testing.T) {
	const change = `CREATE TEMP TABLE t AS SELECT 8 AS id; INSERT INTO notes SELECT id FROM t`
	f := newFixture(t, "")
	f.landInOrder(change, `SET temp_buffers = '64MB';`+change)
	assert.Equal(t, "2", f.queryText(`SELECT count(*) FROM notes WHERE account_id = 8`))
}
