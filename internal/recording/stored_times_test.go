package recording_test

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	// cartSchemaSQL takes the definition of a trigger on carts and the body of its function.
	cartSchemaSQL = `
		SET ROLE app;
		DROP TABLE IF EXISTS carts, cart_events, cart_history, wallets CASCADE;
		CREATE TABLE carts (id serial PRIMARY KEY, label text, created_at timestamptz DEFAULT now(), updated_at timestamptz DEFAULT now(), paid_at timestamptz);
		INSERT INTO carts VALUES (-1, 'old', '2020-01-01', '2020-01-01');
		CREATE TABLE cart_events (id serial PRIMARY KEY, cart_id int, content jsonb, logged_at timestamptz DEFAULT now());
		CREATE TABLE cart_history (id int, label text, first_at timestamptz, last_at timestamptz, paid_at timestamptz);
		CREATE TABLE wallets (id int PRIMARY KEY, cents int, used_at timestamptz, used_on date DEFAULT CURRENT_DATE);
		INSERT INTO wallets VALUES (1, 0, '2020-01-01');
		CREATE OR REPLACE FUNCTION handle_write() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE moment timestamptz; BEGIN %[2]s; RETURN NEW; END $$;
		CREATE TRIGGER handle_write %[1]s EXECUTE FUNCTION handle_write()`
	beforeUpdate = `BEFORE UPDATE ON carts FOR EACH ROW`
	afterWrite   = `AFTER INSERT OR UPDATE ON carts FOR EACH ROW`
	touchCart    = `NEW.updated_at := now()`
	logCart      = `INSERT INTO cart_events (cart_id, content) VALUES (NEW.id, to_jsonb(NEW) - 'updated_at')`
	// cartSession takes the statements that follow its first insert.
	cartSession   = "BEGIN; INSERT INTO carts (label) VALUES ('new') RETURNING * \\gset\n%s;\n" + laterWrite + " COMMIT;"
	updateNewCart = `UPDATE carts SET label = 'complete' WHERE id = :id`
	// cartRowsQuery has each returned time, and says of the others whether they are set.
	cartRowsQuery = `SELECT concat(
		ARRAY(SELECT (id, label, created_at, updated_at > '2021-01-01', paid_at) FROM carts ORDER BY id),
		ARRAY(SELECT (cart_id, logged_at IS NULL) FROM cart_events ORDER BY id), ARRAY(SELECT (id, label, first_at) FROM cart_history ORDER BY id, label),
		ARRAY(SELECT (id, cents, used_at > '2021-01-01') FROM wallets ORDER BY id))`
)

type cartCase struct{ name, trigger, body, schemaSQL, statements, expectedProblem string }

func (f *fixture) runCartSession(test cartCase, check func(t *testing.T, b *testBranch)) {
	f.t.Run(test.name, func(t *testing.T) {
		f.Exec(t, fmt.Sprintf(cartSchemaSQL, cmp.Or(test.trigger, beforeUpdate), cmp.Or(test.body, "NULL"))+";"+test.schemaSQL)
		b := f.createBranch(t)
		output := b.runPsql(fmt.Sprintf(cartSession, test.statements))
		require.NotContains(t, output, "ERROR")
		require.Contains(t, output, "COMMIT")
		check(t, b)
	})
}

func TestTimesThatAreOnlyStoredLand(t *testing.T) {
	f := newOrderFixture(t)
	for _, test := range []cartCase{
		{name: "an updated_at trigger", trigger: beforeUpdate, body: touchCart, statements: updateNewCart + `; UPDATE carts SET label = 'a' WHERE id = -1`},
		{name: "a trigger with a condition", trigger: beforeUpdate + ` WHEN (OLD.label IS DISTINCT FROM NEW.label)`, statements: updateNewCart,
			body: `IF NEW.label IS DISTINCT FROM OLD.label THEN NEW.updated_at = timezone('utc', CURRENT_TIMESTAMP(3)); END IF`},
		{name: "a function and a variable", trigger: beforeUpdate, body: `moment := get_time(); NEW.updated_at := greatest(moment, OLD.updated_at)`, statements: updateNewCart},
		{name: "an audit trigger", trigger: afterWrite, body: logCart, statements: updateNewCart},
		{name: "an audit trigger with the time in JSON", trigger: afterWrite, statements: updateNewCart,
			body: `INSERT INTO cart_events (cart_id, content, logged_at) SELECT NEW.id, jsonb_build_object('at', now(), 'row', NEW), clock_timestamp()`},
		{name: "a modification time without a default", body: touchCart, schemaSQL: `ALTER TABLE carts ALTER updated_at DROP DEFAULT`, statements: updateNewCart},
		{name: "an upsert of a new row", statements: `INSERT INTO carts (id, paid_at) VALUES (-2, now()) ON CONFLICT (id) DO UPDATE SET paid_at = excluded.paid_at`},
		{name: "an upsert of an existing row", statements: `INSERT INTO carts AS c (id, paid_at) VALUES (-1, now()), (-2, now())
			ON CONFLICT (id) DO UPDATE SET paid_at = excluded.paid_at, updated_at = excluded.updated_at`},
		{name: "a trigger that updates another table", trigger: afterWrite, body: `UPDATE wallets SET cents = cents + 1, used_at = now()`},
		{name: "an assignment to the new row", statements: `UPDATE carts SET paid_at = now() WHERE carts.id = :id AND label = 'new'`},
		{name: "an assignment to a modification time", statements: `UPDATE carts SET label = 'a', updated_at = now() WHERE id = -1`},
		{name: "an assignment in another table", statements: `UPDATE wallets SET cents = cents + 5, used_at = now()`},
		{name: "coalesce of the assigned column", statements: `UPDATE wallets SET used_at = coalesce(used_at, now())`},
		{name: "greatest of the assigned column", statements: `UPDATE wallets w SET used_at = greatest(w.used_at, now())`},
		{name: "CASE on another column", statements: `UPDATE wallets SET used_at = CASE WHEN cents = 0 THEN now() ELSE used_at END`},
		{name: "an offset from another column", statements: `UPDATE wallets SET used_at = now() + cents * interval '1 day'`},
		{name: "a typed NULL", statements: `UPDATE wallets SET used_on = NULL::date, used_at = now()`},
		{name: "an offset in a list of assignments", statements: `UPDATE wallets SET (cents, used_at) = (1, now() + '2 days' - interval '1 day')`},
		{name: "a default of COPY", statements: "COPY wallets (id) FROM stdin;\n2\n\\.\nSELECT"},
		{name: "a default without the privilege to insert it", statements: `INSERT INTO wallets (id) VALUES (2)`,
			schemaSQL: `REVOKE INSERT ON wallets FROM app; GRANT INSERT (id) ON wallets TO app`},
		{name: "a read that compares with now()", statements: `SELECT label FROM carts WHERE created_at = now()`},
	} {
		f.runCartSession(test, func(t *testing.T, b *testBranch) {
			draft := b.getDraft(model.DraftOptions{})
			expected := pgtest.QueryValue[string](t, b.connect(), cartRowsQuery)
			b.landDraft(draft)
			assert.Equal(t, expected, f.queryText(t, cartRowsQuery))
		})
	}
	f.runCartSession(cartCase{name: "a read of a replaced time", trigger: beforeUpdate, body: touchCart, statements: updateNewCart}, func(_ *testing.T, b *testBranch) {
		b.runPsql(`TABLE carts`)
		b.land()
	})
}

func TestCustomersTimesDoNotMoveBackward(t *testing.T) {
	f := newOrderFixture(t)
	for _, statement := range []string{
		`UPDATE wallets SET cents = cents + 5, used_at = now()`,
		`INSERT INTO wallets VALUES (1, 5, now()) ON CONFLICT (id) DO UPDATE SET cents = wallets.cents + 5, used_at = excluded.used_at`,
	} {
		f.runCartSession(cartCase{name: statement, statements: statement}, func(t *testing.T, b *testBranch) {
			f.Exec(t, `UPDATE wallets SET cents = cents + 1, used_at = now()`)
			customerTime := f.queryText(t, `SELECT used_at FROM wallets`)
			b.land()
			assert.Equal(t, "(6,t)", f.queryText(t, `SELECT (cents, used_at > '`+customerTime+`') FROM wallets`))
		})
	}
}

func TestModificationTimesKeepTheirOrder(t *testing.T) {
	f := newOrderFixture(t)
	f.runAfterReset("an update before an insert", func(t *testing.T, b *testBranch) {
		b.runPsql(`UPDATE profiles SET name = 'updated'; INSERT INTO profiles VALUES (2, 'inserted') RETURNING updated_at;` + laterWrite)
		b.land()
		require.Equal(t, "inserted,updated", f.queryText(t, `SELECT string_agg(name, ',' ORDER BY updated_at) FROM profiles`))
		t.Skip("expected failure: the earlier update has the landing's time, and the later insert the branch's")
	})
}

func TestTimesOnWhichRowsDependAreRejected(t *testing.T) {
	f := newOrderFixture(t)
	const (
		hasUse       = "does not just store it"
		hasReader    = "can depend on the landing's time in "
		hasDependent = "a constraint, a policy"
		hasPeriod    = "in a table whose new rows have the branch's"
	)
	for _, test := range []cartCase{
		{name: "a trigger's condition", body: `IF NEW.created_at < now() THEN NEW.label := 'late'; END IF`, expectedProblem: hasUse},
		{name: "a variable in a condition", body: `moment := get_time(); IF NEW.created_at < moment THEN RETURN NULL; END IF`, expectedProblem: hasUse},
		{name: "a duration", body: `NEW.label := now() - NEW.created_at`, expectedProblem: hasUse},
		{name: "the time since a returned one", body: "NULL", statements: `UPDATE wallets SET cents = extract(epoch FROM now() - :'created_at')`, expectedProblem: hasUse},
		{name: "a trigger that reads its time", body: touchCart + `; NEW.label := NEW.updated_at = NEW.created_at`, expectedProblem: hasReader},
		{name: "a key of JSON", body: touchCart + `; NEW.label := to_jsonb(NEW) ->> 'updated_at' = to_jsonb(NEW) ->> 'created_at'`, expectedProblem: hasReader},
		{name: "a later condition", statements: `DELETE FROM carts WHERE updated_at > created_at`, expectedProblem: hasReader},
		{name: "a later transaction", statements: `COMMIT; BEGIN; DO $$ BEGIN DELETE FROM carts WHERE updated_at > created_at; END $$`, expectedProblem: hasReader},
		{name: "a view", schemaSQL: `CREATE VIEW edited_carts AS SELECT id FROM carts WHERE updated_at > created_at`,
			statements: `DELETE FROM carts WHERE id IN (SELECT id FROM edited_carts)`, expectedProblem: hasReader},
		{name: "a copy", statements: `INSERT INTO cart_history SELECT * FROM carts; DELETE FROM cart_history WHERE last_at > first_at`, expectedProblem: hasPeriod},
		{name: "a copy of one column", statements: `UPDATE wallets SET cents = extract(year FROM updated_at) FROM carts; DELETE FROM wallets WHERE cents > 0`,
			expectedProblem: hasReader + "wallets"},
		{name: "a write under a comparison of whole rows", body: touchCart + `; IF NEW IS DISTINCT FROM OLD THEN INSERT INTO cart_events (cart_id) VALUES (NEW.id); END IF`, expectedProblem: hasReader},
		{name: "whole rows in WHEN", trigger: beforeUpdate + ` WHEN (OLD.* IS DISTINCT FROM NEW.*)`, expectedProblem: hasReader},
		{name: "a JSON path", statements: `UPDATE wallets SET cents = (SELECT id FROM carts c ORDER BY to_jsonb(c) #>> '{updated_at}' LIMIT 1)`, expectedProblem: hasReader},
		{name: "the end of a period with WHEN", trigger: beforeUpdate + ` WHEN (NEW.label = 'complete')`, body: `NEW.paid_at := now()`, expectedProblem: hasPeriod},
		{name: "the end of a period with UPDATE OF", trigger: `BEFORE UPDATE OF label ON carts FOR EACH ROW`, body: `NEW.paid_at := now()`, expectedProblem: hasPeriod},
		{name: "the end of a period after RETURN", body: `IF NEW.label = 'a' THEN RETURN NEW; END IF; NEW.paid_at := now()`, expectedProblem: hasPeriod},
		{name: "a period that starts with a copy", expectedProblem: hasPeriod,
			body: `UPDATE cart_history SET last_at = now(); INSERT INTO cart_history (first_at) VALUES (NEW.created_at)`},
		{name: "a period that starts with a literal", body: "NULL", expectedProblem: hasPeriod,
			statements: `UPDATE cart_history SET last_at = now(); INSERT INTO cart_history (first_at) VALUES (:'created_at')`},
		{name: "a later offset that cancels the clock", body: "NULL", expectedProblem: hasPeriod,
			statements: `UPDATE cart_history SET last_at = now(); COMMIT; BEGIN; INSERT INTO cart_history (first_at) SELECT now() + (created_at - now()) FROM carts`},
		{name: "coalesce of another table's column", body: "NULL", expectedProblem: hasPeriod,
			statements: `UPDATE cart_history SET last_at = now(), paid_at = coalesce(carts.paid_at, now()) FROM carts`},
		{name: "an upsert with an offset", body: "NULL", expectedProblem: "the upsert would give carts.paid_at",
			statements: `INSERT INTO carts (id, paid_at) VALUES (-2, now() + '1 day') ON CONFLICT (id) DO UPDATE SET paid_at = excluded.paid_at`},
		{name: "other names", statements: `DELETE FROM carts WHERE id IN (SELECT id FROM carts c (id, label, a, b) WHERE b > a)`, expectedProblem: hasReader},
		{name: "the order of a log", trigger: afterWrite, body: logCart,
			statements: `UPDATE wallets SET cents = (SELECT cart_id FROM cart_events ORDER BY logged_at LIMIT 1)`, expectedProblem: hasReader + "cart_events"},
		{name: "dynamic SQL", statements: `COMMIT; BEGIN; DO $$ BEGIN EXECUTE 'DELETE FROM carts WHERE updated_at' || '> created_at'; END $$`, expectedProblem: "cannot analyze"},
		{name: "a check", schemaSQL: `ALTER TABLE carts ADD CHECK (updated_at < created_at + '1 day')`, expectedProblem: hasDependent},
		{name: "a unique index", schemaSQL: `CREATE UNIQUE INDEX ON carts (label, date_trunc('hour', updated_at, 'UTC'))`, expectedProblem: hasDependent},
		{name: "a generated column", schemaSQL: `ALTER TABLE carts ADD is_edited boolean GENERATED ALWAYS AS (updated_at > created_at) STORED`, expectedProblem: hasDependent},
		{name: "the end of a period", body: "NULL", statements: `UPDATE carts SET paid_at = now() WHERE id <> :id`, expectedProblem: hasPeriod},
		{name: "the end of a period in a trigger", trigger: `AFTER INSERT ON carts FOR EACH ROW`, body: `UPDATE carts SET paid_at = now() WHERE id <> NEW.id`, expectedProblem: hasPeriod},
		{name: "the end of a period under a condition", body: `IF NEW.label = 'complete' THEN NEW.paid_at := now(); END IF`, expectedProblem: hasPeriod},
		{name: "a log that the client writes too", trigger: afterWrite, body: logCart, statements: `INSERT INTO cart_events (cart_id) VALUES (0)`, expectedProblem: hasPeriod},
	} {
		test.body = cmp.Or(test.body, touchCart)
		test.statements = updateNewCart + ";" + test.statements
		f.runCartSession(test, func(_ *testing.T, b *testBranch) { b.requireProblem(test.expectedProblem) })
	}
}

func TestTimesBesideWholeRowsAreAccepted(t *testing.T) {
	f := newOrderFixture(t)
	for _, test := range []cartCase{
		{name: "a history table", body: touchCart + `; INSERT INTO cart_history SELECT NEW.*`},
		{name: "a comparison of whole rows", body: `IF NEW IS DISTINCT FROM OLD THEN NEW.updated_at := now(); END IF`},
		{name: "a query with a star", statements: `INSERT INTO wallets SELECT * FROM (VALUES (2, 5)) source`},
	} {
		test.body = cmp.Or(test.body, touchCart)
		test.statements = updateNewCart + ";" + test.statements
		f.runCartSession(test, func(t *testing.T, b *testBranch) {
			if problems := b.getDraft(model.DraftOptions{}).Problems; len(problems) > 0 {
				b.requireProblem("the landing's time")
				t.Skip("expected failure: propose rejects a valid session: " + problems[0].Cause)
			}
			b.land()
		})
	}
}

func TestUpsertEndsPeriodAtStartOfNext(t *testing.T) {
	f := newOrderFixture(t)
	const (
		statements   = `INSERT INTO carts (id, paid_at) VALUES (-1, now()) ON CONFLICT (id) DO UPDATE SET paid_at = excluded.paid_at`
		overlapQuery = `SELECT ended.paid_at - started.created_at FROM carts ended, carts started WHERE ended.id = -1 AND started.label = 'new'`
	)
	for _, endTime := range []string{`'infinity'`, `now() + interval '30 days'`} {
		f.runCartSession(cartCase{name: endTime, schemaSQL: `UPDATE carts SET paid_at = ` + endTime, statements: statements}, func(t *testing.T, b *testBranch) {
			b.land()
			assert.Equal(t, "00:00:00", f.queryText(t, overlapQuery))
		})
	}
	f.runCartSession(cartCase{name: "an end between recording and landing", statements: statements}, func(t *testing.T, b *testBranch) {
		f.Exec(t, `UPDATE carts SET paid_at = now()`)
		b.land()
		require.NotEqual(t, "00:00:00", f.queryText(t, overlapQuery))
		t.Skip("expected failure: the stored end is treated as a modification time, so the periods overlap")
	})
}
