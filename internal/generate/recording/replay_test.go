package recording_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	replaySchemaSQL = `
		SET ROLE app;
		CREATE EXTENSION pg_trgm;
		CREATE TABLE notes (id serial PRIMARY KEY, body text, tenant text DEFAULT nullif(current_setting('app.tenant', true), ''));
		CREATE VIEW note_bodies AS SELECT body FROM notes;
		CREATE RULE insert_note AS ON INSERT TO note_bodies DO INSTEAD INSERT INTO notes (body) VALUES (NEW.body);
		CREATE TABLE replies (note_id int REFERENCES notes ON DELETE CASCADE, body text);
		CREATE TABLE payments (reference int PRIMARY KEY, paid_at timestamptz DEFAULT now());
		CREATE FUNCTION skip_duplicate() RETURNS trigger LANGUAGE plpgsql AS
		  'BEGIN RETURN CASE WHEN NOT EXISTS (SELECT FROM payments WHERE reference = NEW.reference) THEN NEW END; END';
		CREATE TRIGGER skip_duplicate BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION skip_duplicate();
		CREATE FUNCTION find_payment(int) RETURNS int LANGUAGE sql AS 'SELECT min(reference) FROM payments WHERE reference = $1';
		CREATE FUNCTION credit_quietly(int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN PERFORM credit($1); RETURN 1; END';
		CREATE FUNCTION credit_batch(account int, action text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		  CASE action
		    WHEN 'DROP' THEN CREATE TEMP TABLE IF NOT EXISTS batch (id int) ON COMMIT DROP;
		    WHEN 'DELETE ROWS' THEN CREATE TEMP TABLE IF NOT EXISTS batch (id int) ON COMMIT DELETE ROWS;
		    ELSE CREATE TEMP TABLE IF NOT EXISTS batch (id int);
		  END CASE;
		  INSERT INTO batch VALUES (account);
		  UPDATE accounts SET balance = balance + 5 WHERE id IN (TABLE batch);
		END $$;
		CREATE FUNCTION open_accounts(result refcursor) RETURNS refcursor LANGUAGE plpgsql AS 'BEGIN OPEN result FOR TABLE accounts; RETURN result; END';`
	// replayRowsQuery omits generated keys, but not what they link.
	replayRowsQuery = `SELECT concat_ws(E'\n',
		(SELECT string_agg(a::text, ' ' ORDER BY id) FROM public.accounts a WHERE id < 10),
		(SELECT string_agg(line, ' ' ORDER BY line) FROM (SELECT (n.body, tenant, r.body)::text AS line FROM notes n LEFT JOIN replies r ON note_id = id) lines))`
)

func newReplayFixture(t *testing.T) *fixture {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, replaySchemaSQL)
	return f
}

// requireEqualRows lands the record, and requires that the primary then has the branch's rows.
func (b *testBranch) requireEqualRows(options ...model.DraftOptions) {
	b.t.Helper()
	expected := pgtest.QueryValue[string](b.t, b.connect(), replayRowsQuery)
	b.land(options...)
	require.Equal(b.t, expected, b.fixture.queryText(b.t, replayRowsQuery))
}

func (b *testBranch) requireProblem(expected string) {
	b.t.Helper()
	draft := b.getDraft(model.DraftOptions{})
	require.Contains(b.t, fmt.Sprint(draft.Problems), expected, draft.Source)
	_, err := b.fixture.api.DropBranch(b.t.Context(), b.Name)
	require.NoError(b.t, err)
}

func TestRecordLandsTheRowsOfItsBranch(t *testing.T) {
	f := newReplayFixture(t)
	for name, script := range map[string]string{
		"a commit drops a function's table":   `SELECT credit_batch(1, 'DROP'); SELECT credit_batch(2, 'DROP');`,
		"a commit empties a function's table": `SELECT credit_batch(1, 'DELETE ROWS'); SELECT credit_batch(2, 'DELETE ROWS');`,
		"a commit empties tables with a foreign key": `CREATE TEMP TABLE parts (id int PRIMARY KEY) ON COMMIT DELETE ROWS;
			CREATE TEMP TABLE parts_used (id int REFERENCES parts) ON COMMIT DELETE ROWS;
			BEGIN; INSERT INTO parts VALUES (1); INSERT INTO parts_used VALUES (1); UPDATE accounts SET balance = balance + 1 WHERE id IN (TABLE parts_used); COMMIT;`,
		"a rollback leaves pages in an emptied table": `SELECT credit_batch(1, 'DELETE ROWS'); BEGIN; INSERT INTO batch VALUES (3); ROLLBACK;
			SELECT credit_batch(2, 'DELETE ROWS');`,
		"two connections use a table that a commit drops": "SELECT credit_batch(1, 'DROP');\n\\connect\nSELECT credit_batch(2, 'DROP');",
		"an insert that a rule replaces":                  `INSERT INTO note_bodies VALUES ('through a rule');`,
		"DISCARD drops a table":                           `SELECT credit_batch(1, 'PRESERVE ROWS'); DISCARD TEMP; SELECT credit_batch(2, 'PRESERVE ROWS');`,
		"a dropped table hid a permanent one":             `CREATE TEMP TABLE accounts ON COMMIT DROP AS TABLE public.accounts; UPDATE accounts SET balance = balance + 1 WHERE id = 1;`,
		"a local setting of a DO block": `DO $$ BEGIN PERFORM set_config('app.tenant', 'acme', true); INSERT INTO notes (body) VALUES ('private'); END $$;
			INSERT INTO notes (body) VALUES ('shared');`,
		"parentheses beside a pinned key": `INSERT INTO notes (body) SELECT ((id < 0 AND id > NULL) IS NOT NULL)::text || ((id > NULL AND id > 0) IS NULL)::text
			FROM accounts WHERE id = 1 RETURNING id;`,
		"repeated writes of a stable function": `BEGIN; SELECT credit(1); SELECT credit_quietly(2); SELECT credit_quietly(2); COMMIT;`,
		"a function with BEGIN ATOMIC":         `CREATE FUNCTION pg_temp.credit_twice() RETURNS void LANGUAGE sql BEGIN ATOMIC SELECT credit(1); SELECT credit(1); END; SELECT pg_temp.credit_twice();`,
		"any setting": `SET timezone_abbreviations = 'India'; SET quote_all_identifiers = on; SET xmlbinary = hex;
			INSERT INTO notes (body) VALUES (concat('2026-01-01 12:00 IST'::timestamptz, quote_ident('a'), xmlelement(name a, 'x'::bytea)));`,
		"a setting of an extension": `SET pg_trgm.similarity_threshold = 0.9; INSERT INTO notes (body) VALUES (('word' % 'words')::text);`,
	} {
		f.run(name, func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql(script), "ERROR")
			b.requireEqualRows()
		})
	}
	f.run("an upsert that returns a new time", func(t *testing.T, b *testBranch) {
		require.NotContains(t, b.runPsql(`INSERT INTO receipts (reference) VALUES ('r'); UPDATE accounts SET balance = balance + 1 WHERE id = 1;
			INSERT INTO receipts (reference) VALUES ('r') ON CONFLICT (reference) DO UPDATE SET issued_at = clock_timestamp() RETURNING issued_at;`), "ERROR")
		b.requireEqualRows(model.DraftOptions{Unasserted: []string{"receipts.issued_at"}})
	})
	f.Exec(t, `SET ROLE app; CREATE FUNCTION credit_dynamically(account int, action text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		EXECUTE 'CREATE TEMP TABLE IF NOT EXISTS batch (id int) ON COMMIT ' || action;
		INSERT INTO batch VALUES (account); UPDATE accounts SET balance = balance + 5 WHERE id IN (TABLE batch); END $$`)
	for _, action := range []string{"DROP", "DELETE ROWS"} {
		f.run("dynamic SQL with ON COMMIT "+action, func(t *testing.T, b *testBranch) {
			require.NotContains(t, b.runPsql(fmt.Sprintf(`SELECT credit_dynamically(1, '%s'); SELECT credit_dynamically(2, '%[1]s');`, action)), "ERROR")
			b.requireRemedy(2, "one now()")
			b.requireEqualRows(model.DraftOptions{Literal: []int{2, 3}})
		})
	}
	f.Exec(t, `ALTER ROLE app SET DateStyle = 'SQL, DMY'; ALTER ROLE app SET extra_float_digits = 0`)
	f.run("a role with other formats", func(t *testing.T, b *testBranch) {
		connection := b.connect()
		execute(t, connection, `INSERT INTO notes (body) VALUES (($1::float8 - 0.3)::text)`, float64(float32(0.1))+0.2)
		execute(t, connection, `SET DateStyle = ISO`)
		execute(t, connection, `INSERT INTO notes (body) VALUES ('paid on ' || $1::date)`, time.Date(2026, 3, 4, 0, 0, 0, 0, time.UTC))
		b.requireEqualRows()
	})
}

func TestRecordAssertsWhatTheClientSaw(t *testing.T) {
	f := newReplayFixture(t)
	f.run("the row count of an insert that a trigger can skip", func(_ *testing.T, b *testBranch) {
		b.runPsql(`INSERT INTO payments VALUES (1); SELECT credit(1);`)
		b.requireStaleRead(`INSERT INTO payments VALUES (1)`, "statement 1")
	})
	f.run("the row count of a COPY that a trigger can skip", func(_ *testing.T, b *testBranch) {
		b.runPsql("COPY payments (reference) FROM stdin;\n2\n\\.\nSELECT credit(1);")
		b.requireStaleRead(`INSERT INTO payments VALUES (2)`, "statement 1")
	})
	f.run("a larger COPY needs a declaration", func(t *testing.T, b *testBranch) {
		b.runPsql("COPY payments (reference) FROM stdin;\n" + strings.Repeat("3\n", 1001) + "\\.\n")
		b.requireRemedy(1, "--unasserted 1")
		b.land(model.DraftOptions{Unasserted: []string{"1"}})
		require.Equal(t, "1", f.queryText(t, `SELECT count(*) FROM payments WHERE reference = 3`))
	})
	f.run("the order of a subquery", func(_ *testing.T, b *testBranch) {
		b.runPsql(`WITH ranked AS (SELECT id FROM accounts WHERE id IN (5, 6) ORDER BY balance, id) SELECT * FROM (TABLE ranked) s; SELECT credit(1);`)
		b.requireStaleRead(`UPDATE accounts SET balance = 101 WHERE id = 5`, "another order")
	})
	f.run("a cursor's query with its parentheses", func(_ *testing.T, b *testBranch) {
		b.runPsql(`BEGIN; DECLARE c CURSOR FOR SELECT id FROM accounts WHERE id = 2 AND (note = '' AND balance > 0) IS NULL; SELECT credit(1); COMMIT;`)
		b.requireStaleRead(`UPDATE accounts SET note = 'x' WHERE id = 2`, "statement 1")
	})
}

func TestRecordThatOneSessionCannotRepeatIsRejected(t *testing.T) {
	f := newReplayFixture(t)
	f.Exec(t, `GRANT SET ON PARAMETER session_replication_role TO app`)
	for expected, script := range map[string]string{
		"returned rows and was rolled back": `BEGIN; SELECT find_payment(7); ROLLBACK; INSERT INTO payments VALUES (7);`,
		"session_replication_role":          `SET session_replication_role = replica; SELECT credit(1);`,
		"cursor that a function opened":     `BEGIN; DECLARE c CURSOR FOR SELECT 1; CLOSE ALL; SELECT open_accounts('c'); FETCH c; SELECT credit(1); COMMIT;`,
	} {
		f.run(expected, func(_ *testing.T, b *testBranch) {
			b.runPsql(script)
			b.requireProblem(expected)
		})
	}
	f.run("currval after another connection's insert", func(t *testing.T, b *testBranch) {
		first := b.connect()
		execute(t, first, `INSERT INTO notes (body) VALUES ('first')`)
		execute(t, b.connect(), `INSERT INTO notes (body) VALUES ('second')`)
		execute(t, first, `INSERT INTO replies VALUES (currval('notes_id_seq'), 'to the first')`)
		b.requireProblem("after another connection has used a sequence")
	})
	f.run("a literal that was prepared in another time zone", func(t *testing.T, b *testBranch) {
		connection := b.connect()
		_, err := connection.Prepare(t.Context(), "insert", `INSERT INTO payments VALUES (9, '2026-01-01 12:00')`)
		require.NoError(t, err)
		execute(t, connection, `SET timezone = 'Asia/Tokyo'`)
		execute(t, connection, "insert")
		b.requireProblem("prepared under another value of timezone")
	})
	f.Exec(t, `ALTER TABLE notes ADD number text; ALTER TABLE notes ALTER number SET DEFAULT currval('notes_id_seq')`)
	f.run("currval in a default after a pinned key", func(_ *testing.T, b *testBranch) {
		b.runPsql(`INSERT INTO notes (body) VALUES ('a'); INSERT INTO notes (body) VALUES ('b') RETURNING id;`)
		b.requireProblem("calls currval or lastval")
	})
}
