package recording_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	orderSchemaSQL = `
		SET ROLE app;
		CREATE TABLE prices (
		  id serial PRIMARY KEY, name text UNIQUE, cents int, token uuid DEFAULT gen_random_uuid(), valid_from timestamptz DEFAULT now(), valid_to timestamptz);
		CREATE TABLE price_copies (id int DEFAULT nextval('prices_id_seq') NOT NULL, name text);
		CREATE TABLE visits (id bigint GENERATED ALWAYS AS IDENTITY (INCREMENT 5 CACHE 3), name text, seen_at timestamp DEFAULT CURRENT_TIMESTAMP);
		CREATE TABLE profiles (id int PRIMARY KEY, name text, updated_at timestamptz DEFAULT now());
		CREATE FUNCTION get_time() RETURNS timestamptz STABLE LANGUAGE sql RETURN now();
		CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := get_time(); RETURN NEW; END';
		CREATE TRIGGER set_updated_at BEFORE UPDATE ON profiles FOR EACH ROW EXECUTE FUNCTION set_updated_at();
		CREATE FUNCTION copy_price(text) RETURNS void LANGUAGE sql AS 'INSERT INTO price_copies (name) VALUES ($1)';
		CREATE TABLE requests (name text);
		CREATE FUNCTION copy_request() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM copy_price(NEW.name); /* now() */ RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER copy_request AFTER INSERT ON requests INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION copy_request();`
	// orderResetSQL also moves the sequences, as customers do.
	orderResetSQL = `DELETE FROM prices; DELETE FROM price_copies; DELETE FROM visits; DELETE FROM profiles; DELETE FROM requests;
		INSERT INTO prices (name, cents, valid_from) VALUES ('old', 1, '2020-01-01'); INSERT INTO profiles VALUES (1, 'old', '2020-01-01')`
	advanceSequencesSQL = `SELECT nextval('prices_id_seq'), nextval('visits_id_seq') FROM generate_series(1, 7)`
	// orderedRowsQuery replaces each key by its rank.
	orderedRowsQuery = `SELECT concat(
		ARRAY(SELECT (name, cents) FROM (SELECT id, name, cents FROM prices UNION ALL SELECT id, name, NULL FROM price_copies) keys ORDER BY id),
		ARRAY(SELECT name FROM visits ORDER BY id), ARRAY(SELECT name FROM profiles ORDER BY id))`
	// timesQuery returns an object with each stored time in microseconds.
	timesQuery = `SELECT coalesce(json_object_agg(label, (extract(epoch FROM moment) * 1e6)::bigint), '{}') FROM (
		SELECT 'price start of ' || name, valid_from FROM prices UNION ALL SELECT 'price end of ' || name, valid_to FROM prices
		UNION ALL SELECT 'visit ' || row_number() OVER (ORDER BY id), seen_at FROM visits
		UNION ALL SELECT 'profile ' || id, updated_at FROM profiles) times (label, moment) WHERE moment IS NOT NULL`
	pinningInsert = `INSERT INTO prices (name) VALUES ('pinned') RETURNING *;`
	laterWrite    = `UPDATE accounts SET balance = balance + 1 WHERE id = 1;`
)

// returnedTimes has the generated time that pinningInsert returns.
var returnedTimes = []string{"prices.valid_from"}

// generatedState is what must be equal on a branch and after its landing, up to generated values.
type generatedState struct {
	rows  string
	times map[string]int64
}

func readGeneratedState(t *testing.T, url string) generatedState {
	t.Helper()
	connection := pgtest.Connect(t, url)
	defer connection.Close(t.Context())
	return generatedState{pgtest.QueryValue[string](t, connection, orderedRowsQuery), pgtest.QueryValue[map[string]int64](t, connection, timesQuery)}
}

// assertSameRelations allows different times to become equal, because a landing is one transaction.
func assertSameRelations(t *testing.T, expected, actual generatedState) {
	t.Helper()
	assert.Equal(t, expected.rows, actual.rows)
	require.Len(t, actual.times, len(expected.times))
	for first, firstTime := range expected.times {
		for second, secondTime := range expected.times {
			if firstTime <= secondTime {
				require.LessOrEqual(t, actual.times[first], actual.times[second], "%s and %s", first, second)
			}
		}
	}
}

func newOrderFixture(t *testing.T) *fixture {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, orderSchemaSQL)
	return f
}

// runAfterReset is run with the initial rows of orderSchemaSQL, on a branch whose sequences are behind the primary's.
func (f *fixture) runAfterReset(name string, test func(t *testing.T, b *testBranch)) {
	f.t.Run(name, func(t *testing.T) {
		f.Exec(t, orderResetSQL)
		b := f.createBranch(t)
		f.Exec(t, advanceSequencesSQL)
		test(t, b)
	})
}

// requireSameRelations lands the record without the reads of the comparison.
func (b *testBranch) requireSameRelations() {
	b.t.Helper()
	draft := b.getDraft(model.DraftOptions{Unasserted: returnedTimes})
	expected := readGeneratedState(b.t, b.URL)
	b.landDraft(draft)
	assertSameRelations(b.t, expected, readGeneratedState(b.t, b.fixture.AppURL))
}

// landDraft drops the branch, and requires that draft lands.
func (b *testBranch) landDraft(draft *model.Draft) {
	b.t.Helper()
	_, err := b.fixture.api.DropBranch(b.t.Context(), b.Name)
	require.NoError(b.t, err)
	require.Empty(b.t, draft.Problems)
	b.t.Log(draft.Source)
	proposal, err := b.fixture.api.Run(b.t.Context(), client.Submission{Source: draft.Source}, nil)
	require.NoError(b.t, err)
	require.Nil(b.t, proposal.Verdict.Refusal)
}

func TestGeneratedValuesKeepTheirRelations(t *testing.T) {
	f := newOrderFixture(t)
	for name, script := range map[string]string{
		"now() before a returned time": `BEGIN; UPDATE prices SET valid_to = now(); ` + pinningInsert + laterWrite + ` COMMIT;`,
		"now() in new rows":            `BEGIN; ` + pinningInsert + ` INSERT INTO prices (name, valid_to) SELECT 'a', now();` + laterWrite + ` COMMIT;`,
		"earlier transactions":         `UPDATE prices SET valid_to = transaction_timestamp(), valid_from = DEFAULT; INSERT INTO visits DEFAULT VALUES;` + pinningInsert,
		"a period that an upsert ends": `BEGIN; INSERT INTO prices (id, name, valid_to) VALUES (-1, 'old', now())
			ON CONFLICT (name) DO UPDATE SET valid_to = excluded.valid_to;` + pinningInsert + laterWrite + `COMMIT;`,
		"a condition with now()": `BEGIN;` + pinningInsert + `DELETE FROM profiles WHERE updated_at < now() - interval '1 year';
			SELECT name FROM prices WHERE valid_from >= now(); COMMIT;`,
		"cached keys": strings.Repeat(`INSERT INTO visits (name) VALUES ('a'), ('b') RETURNING id;`, 2) + strings.Repeat(`INSERT INTO visits (name) VALUES ('c'), ('d');`, 3),
		"reservations that were not used": `BEGIN; INSERT INTO prices (name) VALUES ('b') RETURNING id; ROLLBACK;
			INSERT INTO prices (name) SELECT 'c' WHERE false RETURNING id;
			INSERT INTO prices (name) VALUES ('old') ON CONFLICT DO NOTHING RETURNING id;` + pinningInsert,
		"upserts": pinningInsert + `INSERT INTO prices (name) VALUES ('b') ON CONFLICT (name) DO UPDATE SET valid_from = now() RETURNING *;
			INSERT INTO prices (name) VALUES ('c'), ('old') ON CONFLICT (name) DO UPDATE SET cents = 3 RETURNING *;
			INSERT INTO prices (name) VALUES ('old'), ('a') ON CONFLICT (name) DO UPDATE SET cents = 4;
			INSERT INTO prices (name, cents) VALUES ('old', 2) ON CONFLICT (name) DO UPDATE SET cents = excluded.cents RETURNING *;
			INSERT INTO prices (name) VALUES ('old') ON CONFLICT (name) DO UPDATE SET token = coalesce(prices.token, excluded.token) RETURNING token;` + laterWrite,
		"a trigger's time after the returned one":       pinningInsert + `UPDATE profiles SET name = 'new';`,
		"a trigger's time before the returned one":      `UPDATE profiles SET name = 'new';` + pinningInsert + laterWrite,
		"the clock after the returned time":             `BEGIN; ` + pinningInsert + ` UPDATE prices SET valid_to = clock_timestamp() WHERE name = 'old'; COMMIT;`,
		"a function's key after the returned one":       `BEGIN; ` + pinningInsert + ` SELECT copy_price('a'); INSERT INTO requests VALUES ('b'); COMMIT;`,
		"a function's key before one of another column": `SELECT copy_price('a'); INSERT INTO visits (name) VALUES ('b') RETURNING id;` + laterWrite,
	} {
		f.runAfterReset(name, func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql(script), "ERROR")
			b.requireSameRelations()
		})
	}
}

func TestGeneratedValuesThatWouldLoseTheirOrderAreRejected(t *testing.T) {
	f := newOrderFixture(t)
	for statement, expected := range map[string]string{
		`INSERT INTO prices (name) VALUES ('a')`:                       "draws a key for prices.id",
		`SELECT copy_price('a')`:                                       "draws a key for prices.id",
		`INSERT INTO requests VALUES ('a')`:                            "deferred trigger draws a key",
		`INSERT INTO prices (cents) VALUES (nextval('prices_id_seq'))`: "draws a key for prices.id",
	} {
		f.runAfterReset(statement, func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql(statement+";"+pinningInsert+laterWrite), "ERROR")
			problems := b.getDraft(model.DraftOptions{Unasserted: returnedTimes}).Problems
			require.Len(t, problems, 1)
			assert.Equal(t, 1, problems[0].Statement)
			assert.Contains(t, problems[0].Cause, expected)
			b.propose(model.DraftOptions{Unasserted: returnedTimes, Literal: []int{1}})
		})
	}
}

func TestCachedKeysOfSeveralConnections(t *testing.T) {
	f := newOrderFixture(t)
	insertInTurn := func(t *testing.T, b *testBranch, returning string, connectionIndexes ...int) {
		connections := []*pgx.Conn{b.connect(), b.connect()}
		for number, index := range connectionIndexes {
			execute(t, connections[index], fmt.Sprintf(`INSERT INTO visits (name) VALUES ('%d') %s`, number, returning))
		}
	}
	f.runAfterReset("a key below an earlier one", func(t *testing.T, b *testBranch) {
		insertInTurn(t, b, "", 0, 1, 0)
		b.requireProblem("from its connection's cache")
	})
	f.runAfterReset("one connection after the other", func(t *testing.T, b *testBranch) {
		insertInTurn(t, b, "", 0, 0, 1, 1)
		b.requireSameRelations()
	})
	f.runAfterReset("returned keys", func(t *testing.T, b *testBranch) {
		insertInTurn(t, b, "RETURNING id", 0, 1, 0, 1)
		b.requireSameRelations()
	})
}

func TestStoredValuesOfUpsertsAreAsserted(t *testing.T) {
	f := newOrderFixture(t)
	const upsert = `INSERT INTO prices (id, name) VALUES (-1, 'old')%s ON CONFLICT (name) DO UPDATE SET `
	single, mixed := strings.Replace(upsert, "%s", "", 1), strings.Replace(upsert, "%s", ", (-2, 'new')", 1)
	for _, test := range [][2]string{
		{single + `cents = 2 RETURNING token`, `DELETE FROM prices`},
		{mixed + `cents = 2 RETURNING token`, `DELETE FROM prices`},
		{single + `token = coalesce(prices.token, excluded.token) RETURNING token`, `UPDATE prices SET token = NULL`},
		{single + `valid_from = least(prices.valid_from, excluded.valid_from) RETURNING valid_from`, `UPDATE prices SET valid_from = '2021-01-01'`},
	} {
		f.runAfterReset(test[0], func(_ *testing.T, b *testBranch) {
			b.runPsql(test[0] + ";" + laterWrite)
			b.requireStaleRead(test[1], "statement 1")
		})
	}
	if f.queryText(t, `current_setting('server_version_num')::int >= 180000`) != "true" {
		return
	}
	f.runAfterReset("RETURNING old", func(t *testing.T, b *testBranch) {
		b.runPsql(single + `valid_from = excluded.valid_from RETURNING old.*, new.valid_from;` + laterWrite)
		b.land(model.DraftOptions{Unasserted: returnedTimes})
		assert.Equal(t, "true", f.queryText(t, `SELECT valid_from > '2021-01-01' FROM prices`))
	})
	f.Exec(t, `ALTER TABLE prices ALTER token SET DEFAULT uuidv7()`)
	f.runAfterReset("uuidv7", func(_ *testing.T, b *testBranch) {
		b.runPsql(`INSERT INTO prices (name) VALUES ('a');` + pinningInsert)
		b.requireProblem("generates a UUID for prices.token")
	})
}

func TestFailureMustBeTheSame(t *testing.T) {
	f := newOrderFixture(t)
	f.Exec(t, `CREATE FUNCTION get_price(sought text) RETURNS int STABLE LANGUAGE plpgsql AS
		'DECLARE result int; BEGIN SELECT cents INTO STRICT result FROM prices WHERE name = sought; RETURN result; END';
		CREATE FUNCTION has_price(text) RETURNS boolean STABLE LANGUAGE sql RETURN $1 IN (SELECT name FROM prices);
		CREATE DOMAIN known_name AS text CHECK (has_price(VALUE))`)
	for _, test := range []struct{ script, customerSQL, expected string }{
		{`UPDATE accounts SET balance = 0 WHERE id = get_price('new');`, `INSERT INTO prices (name) VALUES ('new')`, "now succeeds"},
		{`SELECT * FROM accounts WHERE id = get_price($1) \bind new \g`, `INSERT INTO prices (name) VALUES ('new')`, "now succeeds"},
		{`SELECT credit(1) WHERE get_price($1::text) > 0 AND $2::known_name <> '' \bind old new \g`, `INSERT INTO prices (name) VALUES ('new')`, "now succeeds"},
		{`DO $$ BEGIN INSERT INTO profiles VALUES (2); RAISE SQLSTATE '23000'; END $$ \; SELECT;`, `INSERT INTO profiles VALUES (2)`, "another error"},
		{`INSERT INTO prices (id, name) VALUES (-1, 'old');`, `UPDATE prices SET id = -1, name = 'other'`, "another constraint"},
	} {
		f.runAfterReset(test.script, func(t *testing.T, b *testBranch) {
			require.Contains(t, b.runPsql(test.script+"\n"+laterWrite), "ERROR")
			b.requireStaleRead(test.customerSQL, test.expected)
		})
	}
	f.runAfterReset("a malformed parameter", func(t *testing.T, b *testBranch) {
		require.Contains(t, b.runPsql("UPDATE accounts SET balance = $1 \\bind x \\g\n"+laterWrite), "ERROR")
		assert.NotContains(t, b.land(), "assert_failure")
	})
}
