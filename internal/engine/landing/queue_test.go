package landing_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	walletTablesSQL = `
		CREATE SCHEMA "Bank";
		CREATE DOMAIN amount AS numeric(8, 2) CHECK (VALUE > -500);
		CREATE TABLE "Bank".wallets (id int PRIMARY KEY, balance amount NOT NULL CHECK (balance >= -40), uses int, state text NOT NULL DEFAULT 'open', touched boolean, exact numeric DEFAULT 0);
		CREATE TABLE postings (wallet_id int, amount numeric, note text);
		CREATE TABLE quotas (kind text, "Owner" int, used int NOT NULL, PRIMARY KEY (kind, "Owner")) PARTITION BY LIST (kind);
		CREATE TABLE quotas_a PARTITION OF quotas FOR VALUES IN ('a"''');
		CREATE TABLE quotas_b PARTITION OF quotas DEFAULT;
		CREATE TABLE requests (id int PRIMARY KEY, owner int, number int);
		CREATE TABLE history (wallet_id int, state text, balance numeric);
		CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.touched := now() IS NOT NULL; RETURN NEW; END';
		CREATE TRIGGER touch BEFORE UPDATE ON "Bank".wallets FOR EACH ROW EXECUTE FUNCTION touch();
		CREATE FUNCTION record_state() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO history VALUES (OLD.id, OLD.state, NEW.balance); RETURN NULL; END';
		CREATE TRIGGER record_state AFTER UPDATE OF state ON "Bank".wallets FOR EACH ROW EXECUTE FUNCTION record_state();
		CREATE FUNCTION transfer(payer int, payee int, value numeric) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		  PERFORM FROM "Bank".wallets WHERE id IN (payer, payee) ORDER BY id FOR NO KEY UPDATE;
		  INSERT INTO postings VALUES (payer, -value), (payee, value);
		  UPDATE "Bank".wallets SET balance = balance - value WHERE id = payer; UPDATE "Bank" . wallets SET balance = value + balance WHERE id = $2;
		END $$;
		CREATE FUNCTION count_use(wallet_id int) RETURNS int LANGUAGE sql SECURITY DEFINER SET search_path = "Bank" AS
		  'SELECT 1; UPDATE wallets SET uses = coalesce(uses, 0) + 1 WHERE id = wallet_id RETURNING id';
		CREATE FUNCTION number_request() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  UPDATE quotas q SET used = q.used + 1 WHERE "Owner" = NEW.owner AND kind = 'a"''' RETURNING used INTO NEW.number; -- é
		  UPDATE quotas SET used = used - 1 WHERE "Owner" = OLD.owner AND kind = 'b';
		  RETURN NEW;
		END $$;
		CREATE TRIGGER number_request BEFORE INSERT OR UPDATE ON requests FOR EACH ROW EXECUTE FUNCTION number_request();`
	resetWalletsSQL = `
		DELETE FROM "Bank".wallets; DELETE FROM postings; DELETE FROM quotas; DELETE FROM requests; DELETE FROM history;
		INSERT INTO requests SELECT id, id % 4 FROM generate_series(1, 8) id;
		INSERT INTO "Bank".wallets SELECT id, id - 3, nullif(id % 3, 0) FROM generate_series(1, 6) id;
		INSERT INTO quotas SELECT kind, id, id FROM generate_series(0, 4) id, unnest(ARRAY['a"''', 'b']) kind;`
	dumpWalletsSQL = `SELECT concat_ws(E'\n', (SELECT array_agg(r ORDER BY r) FROM "Bank".wallets r), (SELECT array_agg(r ORDER BY r) FROM postings r),
		(SELECT array_agg(r ORDER BY r) FROM quotas r), (SELECT array_agg(r ORDER BY r) FROM requests r), (SELECT array_agg(r ORDER BY r) FROM history r))`
)

func formatLoop(body string) string {
	return `DO $$ DECLARE w record; total numeric; BEGIN FOR n IN 1..14 LOOP ` + body + ` END LOOP; END $$;`
}

func drawWalletWrite(random *rand.Rand) string {
	return strings.NewReplacer(":id", fmt.Sprint(1+random.IntN(7)), ":value", fmt.Sprint(random.IntN(30)-20)).Replace([]string{
		`UPDATE "Bank".wallets SET balance = :value WHERE id = :id`,
		`UPDATE "Bank".wallets SET balance = :value, exact = 0.50000 WHERE id = :id`,
		`UPDATE "Bank".wallets SET uses = nullif(:value % 3, 0) WHERE id = :id`,
		`UPDATE "Bank".wallets SET state = 'frozen' WHERE id = :id`,
		`DELETE FROM "Bank".wallets WHERE id = :id AND :value > 0`,
		`INSERT INTO "Bank".wallets VALUES (:id, :value) ON CONFLICT DO NOTHING`,
		`UPDATE quotas SET used = :value WHERE "Owner" = :id AND kind = 'b'`,
		`UPDATE quotas SET used = :value WHERE "Owner" = :id AND kind <> 'b'`,
	}[random.IntN(8)])
}

// landInBestForm makes attempts until one commits or refuses, and reports whether that one had a queue.
func (f *fixture) landInBestForm(request landing.Request, random *rand.Rand) (outcome landing.Outcome, isQueued bool, err error) {
	plain := f.lander.NewLanding(request)
	for attemptCount := 0; attemptCount == 0 || errors.As(err, new(*landing.ContentionError)) || errors.Is(err, execution.ErrSchemaChanged); attemptCount++ {
		require.Less(f.t, attemptCount, 100, "%v", err)
		plain.ForcePlan(random.Uint64())
		current, _, planningError := plain.ChooseForm(f.t.Context())
		require.NoError(f.t, planningError)
		outcome, err = current.Attempt(f.t.Context())
		isQueued = current != plain
		f.t.Logf("attempt %d, queued %t: %v", attemptCount, isQueued, err)
	}
	return outcome, isQueued, err
}

func TestQueuedUpdatesEqualPlainExecution(t *testing.T) {
	for name, source := range map[string]string{
		"function calls":   `SELECT transfer(1, 2 + n % 6, 1.25) FROM generate_series(1, 20) n;`,
		"separate calls":   `SELECT transfer(1, 2, 3); INSERT INTO history VALUES (0); SELECT transfer(2, 3, 1); SELECT transfer(1, 7, 1); UPDATE "Bank".wallets SET uses = balance WHERE id = 2;`,
		"rounded operands": `SELECT transfer(1, 2, 1.005) FROM generate_series(1, 9);`,
		"extreme of a sum": formatLoop(`UPDATE "Bank".wallets SET balance = balance + CASE WHEN n <= 7 THEN -5 ELSE 5 END, exact = exact - round(n, n % 3) WHERE id < 4;`),
		"SQL function":     `SELECT count_use(n % 4) FROM generate_series(1, 20) n;`,
		"returned counter": `INSERT INTO requests SELECT 10 + n, n % 6 FROM generate_series(1, 30) n ORDER BY n;`,
		"counter trigger":  `UPDATE requests SET owner = id - 1;`,
		"late rows":        `UPDATE requests r SET owner = id - 1 WHERE EXISTS (SELECT FROM "Bank".wallets w WHERE w.id = r.id AND (balance < 0 OR state <> 'open'));`,
		"guard": formatLoop(`UPDATE "Bank".wallets SET balance = balance - 1 WHERE id = 1 + n % 7 AND balance >= 1 AND state = 'open';
			IF NOT FOUND THEN INSERT INTO postings VALUES (n); END IF;`),
		"read of own writes": formatLoop(`SELECT * INTO w FROM "Bank".wallets WHERE id = 1 + n % 3 FOR UPDATE;
			PERFORM transfer(4, w.id, 2); INSERT INTO postings VALUES (n, w.balance, w.state);`),
		"loop over the table": `DO $$ DECLARE w record; BEGIN FOR w IN SELECT id FROM "Bank".wallets WHERE balance > 0 ORDER BY id LOOP PERFORM transfer(w.id, 1, 7); END LOOP; END $$;`,
		"locking loop": `DO $$ DECLARE w record; BEGIN <<rows>> FOR w IN SELECT id FROM "Bank".wallets WHERE state = 'open' FOR UPDATE LOOP
			UPDATE "Bank".wallets SET state = state || w.id, balance = balance + 1 WHERE id = w.id; END LOOP; END $$;`,
		"join and row count": formatLoop(`UPDATE "Bank".wallets t SET balance = balance + r.owner FROM requests r WHERE r.id = t.id AND r.id > n / 2;
			GET DIAGNOSTICS total = ROW_COUNT; INSERT INTO postings VALUES (n, total);`),
		"other expressions": formatLoop(`UPDATE "Bank".wallets SET uses = greatest(uses - 1, 0), balance = balance + n - 7 WHERE id = n % 3;`),
		"caught error":      formatLoop(`BEGIN PERFORM transfer(1, 2, 12 / (n % 2) / 3); EXCEPTION WHEN division_by_zero OR check_violation THEN INSERT INTO postings VALUES (n); END;`),
	} {
		t.Run(name, func(t *testing.T) { compareQueueWithPlainExecution(t, source) })
	}
}

func compareQueueWithPlainExecution(t *testing.T, source string) {
	t.Helper()
	f := newFixture(t, walletTablesSQL)
	f.queuesUpdates = true
	reference := pgtest.Connect(t, pgtest.NewDatabase(t).URL)
	writeBoth := func(sql string) {
		_, err := f.customer.Exec(t.Context(), sql)
		if sqlstate.GetCode(err) != pgerrcode.LockNotAvailable {
			_, referenceError := reference.Exec(t.Context(), sql)
			require.NoError(t, errors.Join(err, referenceError), sql)
		}
	}
	_, err := reference.Exec(t.Context(), walletTablesSQL)
	require.NoError(t, err)
	f.write(`SET lock_timeout = 20`)
	random := rand.New(rand.NewPCG(5, uint64(len(source))))
	hasLandedQueue := false
	for trial := 0; trial < *trialCount/2 || !hasLandedQueue; trial++ {
		require.Less(t, trial, *trialCount+10, "no plan with a queue landed")
		writeBoth(resetWalletsSQL)
		request := f.prepare("-- pgland:drift max 1000\n-- pgland:overwrite wallets.*\n-- pgland:overwrite quotas.*\n"+source, 0)
		require.NotNil(t, request.Evidence.Queued, request.Evidence.QueueRestriction)
		remainingCount := 6
		f.beforeFence = func() {
			for remainingCount--; remainingCount > 0 && random.IntN(4) > 0; remainingCount-- {
				writeBoth(drawWalletWrite(random))
			}
		}
		_, isQueued, err := f.landInBestForm(request, random)
		hasLandedQueue = hasLandedQueue || isQueued && err == nil
		refusal, isRefusal := errors.AsType[*model.Refusal](err)
		if isRefusal && refusal.Reason == model.ReasonDrift {
			continue
		}
		_, referenceError := reference.Exec(t.Context(), source)
		if referenceError != nil {
			require.Equal(t, sqlstate.GetCode(referenceError), requireRefusal(t, err, model.ReasonSQLError).SQLState)
			require.False(t, isQueued)
		} else {
			require.NoError(t, err)
		}
		var expected string
		require.NoError(t, reference.QueryRow(t.Context(), dumpWalletsSQL).Scan(&expected))
		require.Equal(t, expected, f.queryText(dumpWalletsSQL), "trial %d", trial)
	}
}

func TestCodeThatCouldTellGetsNoQueue(t *testing.T) {
	const credit = `UPDATE accounts SET balance = balance + 1 WHERE id = n;`
	formatTrigger := func(definition, body string) string {
		return `CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + body + `; RETURN NEW; END $$; CREATE ` + definition + ` EXECUTE FUNCTION f();`
	}
	const rowTrigger = `TRIGGER t AFTER UPDATE ON accounts FOR EACH ROW`
	f := newFixture(t, "")
	f.queuesUpdates = true
	f.rewritesSteps = true
	for _, test := range []struct{ schema, body, expected string }{
		{"", credit + `DELETE FROM accounts WHERE id = 99;`, "deletes rows"},
		{"", credit + `INSERT INTO notes SELECT balance FROM accounts WHERE id = 99;`, "other SQL"},
		{"", `DECLARE b int := (SELECT balance FROM accounts WHERE id = 99); BEGIN ` + credit + ` END;`, "other SQL"},
		{"", `WHILE (SELECT balance FROM accounts WHERE id = n) < 101 LOOP ` + credit + ` END LOOP;`, "other SQL"},
		{`CREATE VIEW v AS SELECT balance FROM accounts WHERE id = 99;`, `PERFORM balance FROM v;` + credit, "other SQL"},
		{"", credit + `EXECUTE 'SELECT balance FROM accounts WHERE id = 99';`, "dynamic"},
		{"", credit + `EXECUTE 'SELECT ' || n;`, "EXECUTE"},
		{"", `UPDATE accounts SET balance = balance + (random() / 9)::int WHERE id = n;`, "other rows each time"},
		{"", `UPDATE accounts SET balance = balance + 1 WHERE id = (SELECT account_id FROM notes LIMIT 1);`, "other rows each time"},
		{"", `UPDATE accounts SET balance = balance + 0.5::float8 WHERE id = n;`, "numeric_mul"},
		{"", `UPDATE accounts a SET balance = balance + 1 FROM ledger l WHERE a.id = l.account_id;`, "duplicate key"},
		{"", `BEGIN ` + credit + ` PERFORM 1 / (n % 2); EXCEPTION WHEN division_by_zero THEN END;`, "undone"},
		{formatTrigger(rowTrigger, `PERFORM FROM notes`), credit + `INSERT INTO notes VALUES (n);`, "reads what the same code writes"},
		{formatTrigger(rowTrigger, `INSERT INTO notes VALUES (1)`), credit + `PERFORM FROM notes;`, "writes what the same code reads"},
		{formatTrigger(rowTrigger, `PERFORM nextval('ledger_id_seq')`), credit, "sequence"},
		{`CREATE TABLE audit (id bigint GENERATED ALWAYS AS IDENTITY);` + formatTrigger(rowTrigger, `INSERT INTO audit DEFAULT VALUES`), credit, "sequence"},
		{formatTrigger(rowTrigger, `PERFORM pg_trigger_depth()`), credit, "statement that fires it"},
		{formatTrigger(rowTrigger, `PERFORM current_setting('a.b')`), `PERFORM set_config('a.b', n::text, true);` + credit, "statement that fires it"},
		{formatTrigger(`TRIGGER t AFTER UPDATE ON accounts`, `NULL`), credit, "statement that fires it"},
		{formatTrigger(`CONSTRAINT TRIGGER t AFTER INSERT ON notes DEFERRABLE FOR EACH ROW`, `PERFORM balance FROM accounts`), credit + `INSERT INTO notes VALUES (n);`, "deferrable"},
		{`CREATE FUNCTION f() RETURNS int LANGUAGE sql STABLE AS 'SELECT balance FROM accounts WHERE id = 99';`, credit + `PERFORM f();`, "not VOLATILE"},
		{`CREATE FUNCTION f(n int) RETURNS text LANGUAGE sql SECURITY DEFINER AS '` + credit + ` SELECT current_user';`, `PERFORM f(n);`, "the user"},
	} {
		f.write(`DROP FUNCTION IF EXISTS f CASCADE;` + test.schema)
		rehearsed, err := f.rehearse(formatLoop(test.body))
		require.NoError(t, err)
		assert.Nil(t, rehearsed.Evidence.Queued, test.body)
		assert.Contains(t, rehearsed.Evidence.QueueRestriction, test.expected, test.body)
	}
}
