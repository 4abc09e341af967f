package landing_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// landWithin returns the error of the last of at most attemptCount attempts.
func (f *fixture) landWithin(request landing.Request, attemptCount int) (err error) {
	current := f.lander.NewLanding(request)
	for range attemptCount {
		_, err = current.Attempt(f.t.Context())
		if _, isContention := errors.AsType[*landing.ContentionError](err); !isContention {
			break
		}
	}
	return err
}

const inheritanceSQL = `CREATE TABLE items (id int PRIMARY KEY, price int); CREATE TABLE books (PRIMARY KEY (id)) INHERITS (items); INSERT INTO books VALUES (1, 10);`

func TestSlowCheckSeesFencedStatements(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		schema, source, customerWrite string
		slowIndexes                   []int
	}{
		"temporary table": {"", `CREATE TEMP TABLE debited (id int, balance int); UPDATE notes SET note = note || '!';
			WITH u AS (UPDATE accounts SET balance = balance - 50 WHERE id = 1 RETURNING id, balance) INSERT INTO debited SELECT * FROM u;
			-- pgland:check c
			SELECT d.id FROM debited d JOIN ledger l ON l.account_id = d.id WHERE d.balance < 0`, `UPDATE accounts SET balance = 1 WHERE id = 1`, []int{1, 3}},
		"setting": {"", `SELECT set_config('app.minimum', '50', true); UPDATE notes SET note = note || '!';
			-- pgland:check c
			SELECT id FROM accounts WHERE balance < nullif(current_setting('app.minimum', true), '')::int`, `UPDATE accounts SET balance = 1 WHERE id = 1`, []int{2}},
		"search path": {`CREATE SCHEMA tenant; CREATE TABLE tenant.accounts (LIKE accounts INCLUDING ALL); INSERT INTO tenant.accounts VALUES (500, 100);`,
			`SET LOCAL search_path = tenant; UPDATE accounts SET balance = balance - 50 WHERE id = 500;
			-- pgland:check c
			SELECT id FROM accounts WHERE balance < 0`, `UPDATE tenant.accounts SET balance = 1`, []int{2}},
		"write child, check parent":  {inheritanceSQL, "UPDATE books SET price = price - 5 WHERE id = 1;\n-- pgland:check c\nSELECT id FROM items WHERE price < 0", `UPDATE books SET price = 1`, []int{1}},
		"write parent, check child":  {inheritanceSQL, "UPDATE items SET price = price - 5 WHERE id = 1;\n-- pgland:check c\nSELECT id FROM books WHERE price < 0", `UPDATE books SET price = 1`, []int{1}},
		"write parent, check parent": {inheritanceSQL, "UPDATE items SET price = price - 5 WHERE id = 1;\n-- pgland:check c\nSELECT id FROM items WHERE price < 0", `UPDATE books SET price = 1`, []int{1}},
		"char key": {`CREATE TABLE "Rates" ("Code" char(3), "a b" text, rate int, PRIMARY KEY ("Code", "a b")); INSERT INTO "Rates" VALUES ('EU', 'x,"y', 10);`,
			"UPDATE \"Rates\" SET rate = rate - 5;\n-- pgland:check c\nSELECT * FROM \"Rates\" WHERE rate < 0", `UPDATE "Rates" SET rate = 1`, []int{1}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.schema)
			request := f.prepare(test.source, test.slowIndexes...)
			f.write(test.customerWrite)
			requireRefusal(t, f.landWithin(request, 10), model.ReasonCheckFailed)
		})
	}
}

func TestValidProposalLands(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		schema, source, customerWrite string
		slowIndexes                   []int
	}{
		"slow check of a fenced temporary table": {"", `CREATE TEMP TABLE targets AS SELECT 1 AS id; UPDATE accounts SET balance = balance + 1 WHERE id IN (SELECT id FROM targets);
			-- pgland:check c
			SELECT FROM ledger JOIN targets t ON t.id = account_id WHERE amount < 0`, "", []int{2}},
		"effect of a row written twice": {"", `UPDATE accounts SET balance = balance + 1; UPDATE accounts SET balance = balance - 100 WHERE id = 1;
			-- pgland:effect webhook
			SELECT 'credit-' || id AS idempotency_key, to_jsonb(balance) AS payload FROM pgland_new.accounts`, "", []int{0, 2}},
		"constant over its own insert": {`CREATE TABLE plans (id int PRIMARY KEY, created_at timestamptz DEFAULT now());`,
			`INSERT INTO plans VALUES (1); UPDATE plans SET created_at = '2020-01-01' WHERE id = 1`, "", nil},
		"two writes of its own early insert": {`CREATE TABLE plans (id int PRIMARY KEY, rank int, note text);
			CREATE FUNCTION keep_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note := OLD.note; RETURN coalesce(NEW, OLD); END';
			CREATE TRIGGER keep_note BEFORE UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION keep_note();`,
			`INSERT INTO plans VALUES (1, 1); UPDATE plans SET rank = length(note); UPDATE plans SET note = note`, "", []int{0}},
		"temporary table utilities": {"", `CREATE TEMP TABLE t (id serial PRIMARY KEY, a int) ON COMMIT DROP; INSERT INTO t (a) VALUES (1); CREATE INDEX ON t (a); ANALYZE t;
			UPDATE accounts SET balance = balance + 1 FROM t WHERE t.a = accounts.id; TRUNCATE t; DROP TABLE t`, "", []int{1}},
		"generated and identity": {`CREATE TABLE g (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, a int, gone int, s int GENERATED ALWAYS AS (a * 2) STORED, v int GENERATED ALWAYS AS (a * 3) STORED, j jsonb, r int[]);
			ALTER TABLE g DROP gone; INSERT INTO g (a) VALUES (1);`, "INSERT INTO g (a, j, r) VALUES (2, '{\"a\": \"(,\\\\\"}', '{1}'); UPDATE g SET a = a + 1;\n-- pgland:check c\nSELECT * FROM pgland_new.g WHERE s + v <> a * 5", "", []int{0, 2}},
		"materialized view":           {`CREATE MATERIALIZED VIEW m AS SELECT 1 AS id;`, `UPDATE accounts SET balance = balance + 1 WHERE id IN (SELECT id FROM m)`, "", []int{0}},
		"unlogged table":              {`CREATE UNLOGGED TABLE m (id int);`, `INSERT INTO m VALUES (1)`, "", []int{0}},
		"enum key":                    {`CREATE TYPE kind AS ENUM ('a'); CREATE TABLE k (id kind PRIMARY KEY, n int); INSERT INTO k VALUES ('a', 1);`, `UPDATE k SET n = n + 1 WHERE id = 'a'`, "", nil},
		"array key":                   {`CREATE TABLE k (id int[] PRIMARY KEY, n int); INSERT INTO k VALUES ('{1}', 1);`, `UPDATE k SET n = n + 1 WHERE id = '{1}'`, "", nil},
		"ltree key":                   {`CREATE EXTENSION ltree; CREATE TABLE k (id ltree PRIMARY KEY, n int); INSERT INTO k VALUES ('a.b', 1);`, `UPDATE k SET n = n + 1 WHERE id = 'a.b'`, "", nil},
		"key named first":             {`CREATE TABLE k (first int PRIMARY KEY, n int); INSERT INTO k VALUES (7, 1);`, `UPDATE k SET n = n + 1 WHERE first = 7`, "", nil},
		"foreign key of another type": {`CREATE TABLE k (id int PRIMARY KEY); INSERT INTO k VALUES (1); CREATE TABLE c (id bigint REFERENCES k);`, `INSERT INTO c VALUES (1)`, "", nil},
		"row security": {`ALTER TABLE accounts ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY p ON accounts USING (id < 50);`,
			"UPDATE accounts SET balance = balance + 1; INSERT INTO notes VALUES (1);\n-- pgland:check c\nSELECT * FROM pgland_new.accounts WHERE balance < 0", "", []int{0, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.schema)
			request := f.prepare(test.source, test.slowIndexes...)
			f.write(test.customerWrite)
			require.NoError(t, f.landWithin(request, 10))
		})
	}
}

func TestOverwriteIsRefused(t *testing.T) {
	t.Parallel()
	const changeBalance = `UPDATE accounts SET balance = balance + 1 WHERE id = 4`
	for name, test := range map[string]struct{ schema, source, customerWrite string }{
		"cross-partition update": {"", `UPDATE ledger SET day = 2, amount = 0 WHERE id = 3`, `UPDATE ledger SET amount = 31 WHERE id = 3`},
		"inheritance":            {inheritanceSQL, `UPDATE items SET price = 5 WHERE id = 1`, `UPDATE books SET price = 11`},
		"updatable view":         {`CREATE VIEW v AS SELECT id, balance AS b FROM accounts;`, `UPDATE v SET b = 105 WHERE id = 4`, changeBalance},
		"case":                   {"", `UPDATE accounts SET balance = CASE id WHEN 4 THEN 105 WHEN 5 THEN 106 END WHERE id IN (4, 5)`, changeBalance},
		"values":                 {"", `UPDATE accounts a SET balance = v.b FROM (VALUES (4, 105)) v (id, b) WHERE a.id = v.id`, changeBalance},
		"unnest":                 {"", `UPDATE accounts a SET balance = v.b FROM unnest(ARRAY[4], ARRAY[105]) v (id, b) WHERE a.id = v.id`, changeBalance},
		"temporary table":        {"", `CREATE TEMP TABLE v (id int, b int); INSERT INTO v VALUES (4, 105); UPDATE accounts a SET balance = v.b FROM v WHERE a.id = v.id`, changeBalance},
		"upsert":                 {"", `INSERT INTO accounts VALUES (4, 105) ON CONFLICT (id) DO UPDATE SET balance = excluded.balance`, changeBalance},
		"merge":                  {"", `MERGE INTO accounts a USING (VALUES (4, 105)) v (id, b) ON a.id = v.id WHEN MATCHED THEN UPDATE SET balance = v.b`, changeBalance},
		"variable":               {"", `DO $$ DECLARE b int := 105; BEGIN UPDATE accounts SET balance = b WHERE id = 4; END $$`, changeBalance},
		"row security":           {`ALTER TABLE accounts ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY p ON accounts USING (id < 50);`, `UPDATE accounts SET balance = 105 WHERE id = 4`, changeBalance},
		"partition":              {"", `UPDATE ledger_1 SET amount = 0 WHERE id = 3`, `UPDATE ledger SET amount = 31 WHERE id = 3`},
		"returning":              {"", `UPDATE accounts SET balance = 105 WHERE id = 4 RETURNING *`, changeBalance},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.schema)
			request := f.prepare(test.source)
			f.write(test.customerWrite)
			requireRefusal(t, f.landWithin(request, 10), model.ReasonOverwrite)
		})
	}
}

func TestUnrelatedColumnDoesNotBlockARepairedCheck(t *testing.T) {
	t.Parallel()
	const check = `SELECT l.id FROM ledger l JOIN accounts a ON a.id = l.account_id WHERE a.status = 'closed'`
	for name, sql := range map[string]string{"repaired": check, "not repairable": check + " LIMIT 100"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			request := f.prepare("INSERT INTO notes VALUES (1);\n-- pgland:check c\n"+sql, 1)
			f.beforeFence = func() { f.write(`UPDATE accounts SET balance = balance + 1 WHERE id = 90`) }
			require.NoError(t, f.landWithin(request, 15))
		})
	}
}

func TestCaughtConstraintErrorIsARead(t *testing.T) {
	f := newFixture(t, "")
	request := f.prepare(`-- pgland:overwrite accounts.id
		DO $$ BEGIN INSERT INTO accounts VALUES (90, 5); EXCEPTION WHEN unique_violation THEN INSERT INTO notes VALUES (90, 'exists'); END $$`, 0)
	f.beforeFence = func() { f.write(`DELETE FROM accounts WHERE id = 90`) }
	requireRefusal(t, f.landWithin(request, 10), model.ReasonDrift)
}

func TestDeferredForeignKeysOfEarlyRowsAreNotCheckedInTheFence(t *testing.T) {
	t.Parallel()
	for name, timing := range map[string]string{"immediate": "", "deferred": "DEFERRABLE INITIALLY DEFERRED"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `CREATE TABLE credits (account_id int REFERENCES accounts `+timing+`);`)
			f.lander.Fences.Limits.FenceTimeout = 150 * time.Millisecond
			request := f.prepare(`INSERT INTO credits SELECT a.id FROM accounts a, generate_series(1, 600) WHERE a.id > 1; UPDATE accounts SET balance = balance - 1 WHERE id = 1`, 0)
			f.startTraffic(`UPDATE accounts SET balance = balance + 1 WHERE id = 1`)
			assert.NoError(t, f.landWithin(request, 5))
		})
	}
}

func TestKeyOfAnExtensionTypeIsLockedWithItsOwnEquality(t *testing.T) {
	f := newFixture(t, `CREATE EXTENSION citext; CREATE TABLE users (email citext PRIMARY KEY, n int); INSERT INTO users VALUES ('Ann', 0);`)
	runner := pgtest.Connect(t, f.RunnerURL)
	_, err := runner.Exec(t.Context(), `BEGIN; SELECT pgland.begin_execution('secret', 1)`)
	require.NoError(t, err)
	var lockedCount int
	require.NoError(t, runner.QueryRow(t.Context(), `SELECT (pgland.lock_rows('secret',
		format('[{"table": %s, "columns": ["email"], "keys": [["aNN"]], "mode": "UPDATE"}]', 'public.users'::regclass::oid)::jsonb, '1s'))[1]`).Scan(&lockedCount))
	assert.Equal(t, 1, lockedCount)
}

func TestFenceThatBlocksNobodyMayOutlastItsDeadline(t *testing.T) {
	f := newFixture(t, "")
	f.lander.Fences.Limits.FenceTimeout = 100 * time.Millisecond
	request := f.prepare(`UPDATE accounts SET balance = balance + 1 FROM pg_sleep(0.15) WHERE id = 1`)
	assert.Equal(t, model.StrategyDirect, f.requireLanded(request).Strategy)
}

func TestCompositeKeysAreLockedWithoutTheGate(t *testing.T) {
	f := newFixture(t, `CREATE TABLE limits (card int, kind text, amount int, PRIMARY KEY (card, kind));
		INSERT INTO limits VALUES (1, 'day', 0), (1, 'month', 0), (2, 'day', 0), (2, 'month', 0);`)
	request := f.prepare(`UPDATE limits SET amount = amount + 1 WHERE card = 1 AND kind = 'day'; UPDATE limits SET amount = amount + 1 WHERE card = 2 AND kind = 'month'`)
	f.write(`BEGIN; UPDATE limits SET amount = 5 WHERE card = 1 AND kind = 'month'; SET TRANSACTION READ ONLY; SET CONSTRAINTS ALL IMMEDIATE`) // This holds the gate.
	_, err := f.lander.NewLanding(request).Attempt(t.Context())
	require.NoError(t, err)
}

func TestDeferredTriggersOfEarlyRowsRunEarlyOnlyIfNoLaterStatementAffectsThem(t *testing.T) {
	f := newFixture(t, `CREATE TABLE postings (batch int, amount int);
		CREATE FUNCTION assert_balanced() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  PERFORM pg_advisory_xact_lock(NEW.batch);
		  IF (SELECT sum(amount) FROM postings WHERE batch = NEW.batch) <> 0 THEN RAISE 'unbalanced'; END IF; RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON postings DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION assert_balanced();`)
	for source, expected := range map[string]string{
		`INSERT INTO postings VALUES (7, 1), (7, -1); UPDATE accounts SET balance = balance + 1 WHERE id = 1`: "true",
		`INSERT INTO postings VALUES (7, 1); INSERT INTO postings VALUES (7, -1)`:                             "false",
	} {
		var hasRun string
		f.beforeFence = func() { hasRun = f.queryText(`SELECT NOT pg_try_advisory_xact_lock(7)`) }
		require.NoError(t, f.attemptOnce(f.prepare(source, 0)))
		assert.Equal(t, expected, hasRun, source)
	}
}
