package execution_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func formatBlock(declarations, statements string) string {
	return `DO $$ DECLARE ` + declarations + ` BEGIN ` + statements + `; END $$`
}

// verifySources expects that each of refused is refused for column after customerWrite, and that each of passed is not.
// The division into batches is left to the property tests.
func (f *overwriteFixture) verifySources(customerWrite, column string, refused, passed []string) {
	for expected, sources := range map[string][]string{column: refused, "": passed} {
		for _, source := range sources {
			f.verifyCases([]overwriteCase{{strings.ReplaceAll(source, "; ", ";\n"), customerWrite, expected}})
		}
	}
}

func TestOverwriteRuleNeedsUseOfStoredValue(t *testing.T) {
	const (
		upsertCoupon  = `INSERT INTO coupons VALUES ('fall', b) ON CONFLICT (code) DO UPDATE SET amount = `
		storeVariable = `UPDATE accounts SET balance = b + 5 WHERE id = 1`
		saveBalances  = `CREATE TEMP TABLE saved AS SELECT id, balance FROM accounts; `
	)
	newOverwriteFixture(t).verifySources(addDeposit, "accounts.balance", []string{
		`SELECT count(a) FROM accounts a WHERE id = 1; ` + replaceBalance,
		`SELECT count(balance) FROM accounts WHERE id = 1; ` + replaceBalance,
		`UPDATE accounts SET balance = 105 WHERE id IN (SELECT id FROM accounts ORDER BY balance)`,
		`UPDATE accounts SET balance = 105 WHERE id IN (SELECT id FROM accounts ORDER BY balance DESC LIMIT 1)`,
		`UPDATE accounts a SET balance = 105 WHERE to_jsonb(a) ->> 'id' = '1'`,
		`UPDATE accounts a SET balance = 105 FROM (SELECT * FROM accounts ORDER BY id LIMIT 2) batch WHERE batch.id = a.id`,
		`UPDATE accounts a SET balance = 105 FROM (SELECT DISTINCT id, balance::text FROM accounts) batch WHERE batch.id = a.id`,
		formatRecordUpdate("accounts%ROWTYPE", `r.points := 0; IF r.id < 0 THEN RAISE NOTICE '%', r.balance; END IF; `+replaceBalance),
		formatRecordUpdate("record", `UPDATE accounts SET balance = r.balance + 5 WHERE id = 1; `+replaceBalance),
		formatScalarBlock(selectBalance + replaceBalance),
		formatScalarBlock(selectBalance + `c := b; s := 'was ' || c; INSERT INTO audit VALUES (s); ` + replaceBalance),
		formatScalarBlock(`b := (SELECT balance FROM accounts WHERE id = 1); ` + replaceBalance + `; INSERT INTO corrections VALUES (1, b)`),
		formatScalarBlock(selectBalance + `IF found THEN b := 0; END IF; IF b >= 0 THEN ` + replaceBalance + `; END IF`),
		formatScalarBlock(selectBalance + `IF found THEN NULL; ELSIF b < 0 THEN RAISE 'overdrawn'; END IF; ` + replaceBalance),
		formatScalarBlock(selectBalance + `DECLARE b bigint := 100; BEGIN ` + storeVariable + `; END`),
		formatScalarBlock(selectBalance + `EXECUTE 'SELECT 100' INTO b; ` + storeVariable),
		formatScalarBlock(selectBalance + `FOREACH b IN ARRAY ARRAY[100] LOOP ` + storeVariable + `; END LOOP`),
		formatScalarBlock(selectBalance + `GET DIAGNOSTICS b = ROW_COUNT; ` + storeVariable),
		formatScalarBlock(selectBalance + replaceBalance + `; ` + upsertCoupon + `b`),
		formatScalarBlock(selectBalance + upsertCoupon + `b::int; ` + replaceBalance),
		saveBalances + `INSERT INTO corrections TABLE saved; ` + replaceBalance,
		saveBalances + `SELECT balance FROM saved WHERE id = 2; ` + replaceBalance,
		saveBalances + replaceBalance + ";\n-- pgland:check overdrawn\nSELECT FROM saved WHERE balance + 1 < 0",
		`SELECT id, balance::text INTO TEMP saved FROM accounts; ` + replaceBalance,
		`CREATE TEMP TABLE saved (id int, amount bigint); INSERT INTO saved SELECT id, balance FROM accounts; ` + replaceBalance,
	}, []string{
		`UPDATE accounts a SET balance = 105 WHERE id = 1 AND md5(a::text) <> ''`,
		`UPDATE accounts a SET balance = 105 FROM (SELECT * FROM accounts ORDER BY id LIMIT 2) batch WHERE batch.id = a.id AND batch.balance > 0`,
		formatScalarBlock(selectBalance + `IF NOT found OR b < 0 THEN RAISE 'overdrawn'; END IF; ` + replaceBalance + `; GET DIAGNOSTICS c = ROW_COUNT`),
		formatScalarBlock(selectBalance + `IF NOT found THEN RAISE 'missing'; ELSIF b < 0 THEN RAISE 'overdrawn'; END IF; ` + replaceBalance),
		formatScalarBlock(selectBalance + replaceBalance + `; UPDATE accounts SET balance = balance + b WHERE id = 2`),
		formatScalarBlock(selectBalance + replaceBalance + `; UPDATE accounts SET points = b WHERE id = 1`),
		formatScalarBlock(selectBalance + `GET DIAGNOSTICS c = ROW_COUNT; EXECUTE 'SELECT 1' INTO s; IF b > 0 THEN ` + replaceBalance + `; END IF`),
		formatScalarBlock(`DECLARE b bigint; BEGIN ` + selectBalance + `IF b > 0 THEN ` + replaceBalance + `; END IF; END`),
		saveBalances + `UPDATE accounts SET balance = balance + (SELECT sum(balance) FROM saved) WHERE id = 2; ` + replaceBalance,
		formatScalarBlock(selectBalance + replaceBalance + `; ` + upsertCoupon + `coupons.amount + b`),
		formatScalarBlock(selectBalance + replaceBalance + `; UPDATE events SET amount = b WHERE id = 1`),
		formatScalarBlock(selectBalance + `INSERT INTO accounts (id, balance, points) VALUES (1, 0, b) ON CONFLICT (id) DO UPDATE SET balance = 0, points = b`),
		formatScalarBlock(selectBalance + `ASSERT b > 0; ` + replaceBalance),
		formatScalarBlock(selectBalance + `c := b; IF c > 0 THEN ` + replaceBalance + `; END IF`),
		formatScalarBlock(selectBalance + replaceBalance + `; INSERT INTO corrections VALUES (1, 105 - b)`),
		formatScalarBlock(selectBalance + `c := 105 - b; INSERT INTO corrections VALUES (1, c); ` + replaceBalance),
		formatScalarBlock(selectBalance + replaceBalance + ` AND b > 0`),
		formatScalarBlock(selectBalance + `b := b * 2; UPDATE accounts SET balance = b WHERE id = 1`),
		formatBlock(`is_funded boolean := (SELECT balance > 0 FROM accounts WHERE id = 1);`, `IF is_funded THEN `+replaceBalance+`; END IF`),
		formatRecordUpdate("accounts%ROWTYPE", `r.points := 0; IF r.id < 0 OR r.balance < 0 THEN RETURN; END IF; `+replaceBalance),
		saveBalances + `INSERT INTO corrections SELECT id, -balance FROM saved; UPDATE accounts SET balance = 0`,
		saveBalances + `UPDATE accounts SET balance = 0 WHERE id IN (SELECT id FROM saved WHERE balance > 0)`,
		`CREATE TEMP TABLE due AS SELECT id FROM accounts WHERE balance > 0; UPDATE accounts SET balance = 0 WHERE id IN (TABLE due)`,
	})
}

func TestOverwriteRuleFollowsSelectedConstants(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `
		CREATE FUNCTION get_price() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
		  IF EXISTS (SELECT FROM events WHERE amount > 50) THEN RETURN 110; END IF; RETURN 105; END $$;
		CREATE FUNCTION get_total() RETURNS bigint LANGUAGE sql AS 'SELECT sum(amount) FROM events';
		CREATE FUNCTION store_balance(amount numeric) RETURNS void LANGUAGE sql AS 'UPDATE accounts SET balance = $1 WHERE id = 1'`)
	const (
		total         = `(SELECT sum(amount) FROM events)`
		doubleBalance = `UPDATE accounts SET balance = balance * 2 WHERE id = 1`
	)
	// Each template sets the balance to {value}.
	var refused, passed []string
	for _, template := range []string{
		`SELECT apply(1, 'balance', false, {value}::bigint)`,
		`SELECT apply(amount => {value}::bigint, account => 1, target => 'balance', is_relative => false)`,
		`CALL apply_positional(1, 'balance', false, get_value()::bigint)`,
		`SELECT store_balance({value} * 1.1)`,
		`INSERT INTO requests VALUES (1, 'balance', false, {value})`,
		`INSERT INTO corrections VALUES (1, {value}); UPDATE accounts SET balance = (SELECT amount FROM corrections) WHERE id = 1`,
		`UPDATE accounts SET balance = get_value() WHERE id = 1`,
		`UPDATE accounts SET balance = CASE id WHEN 1 THEN {value} ELSE balance END`,
		`DELETE FROM accounts WHERE id = 1; INSERT INTO accounts (id, balance, points, is_dirty, updated_at, updated_by) VALUES (1, {value}, 100, true, now(), random())`,
		formatBlock(`v bigint; n int;`, `SELECT {value} INTO v; UPDATE accounts SET balance = v WHERE id = 1; GET DIAGNOSTICS n = ROW_COUNT`),
		formatBlock(`v bigint := 0;`, `FOR i IN 1..2 LOOP UPDATE accounts SET balance = v WHERE id = 1 AND i = 2; v := {value}; END LOOP`),
		`CREATE TEMP TABLE staged AS SELECT {value} AS n; ` + formatBlock(``, `UPDATE accounts SET balance = n FROM staged WHERE id = 1`),
		formatDynamic(`UPDATE accounts SET balance = {value} WHERE id = 1`),
		formatDynamic(`SELECT apply(1, 'balance', false, {value}::bigint)`),
		`SELECT run(format('UPDATE accounts SET balance = n FROM (VALUES (%s)) v (n) WHERE id = 1', {value}))`,
		`SELECT run(format('INSERT INTO accounts VALUES (1, 0, 0) ON CONFLICT (id) DO UPDATE SET balance = %s', 1 + {value}))`,
		formatDynamic(`SELECT apply(1, 'balance', false, 1 + {value}::bigint)`),
		formatDynamic(`UPDATE accounts SET balance = get_value() WHERE id = 1`),
		formatDynamic(formatScalarBlock(`c := {value}; UPDATE accounts SET balance = c * 2 WHERE id = 1`)),
		formatDynamic(formatBlock(``, `EXECUTE 'UPDATE accounts SET balance = $1 WHERE id = 1' USING 1 + {value}`)),
		`INSERT INTO trigger_view VALUES (1, 'balance', false, 1 + {value})`,
		`INSERT INTO trigger_view VALUES (1, 'balance', false, {value})`,
		`INSERT INTO rule_view VALUES (1, 'balance', false, {value})`,
		`SELECT run(format('UPDATE accounts SET balance = %s WHERE id = 1; UPDATE accounts SET balance = balance + 1 WHERE id = 2', {value}))`,
		formatBlock(``, `EXECUTE 'UPDATE accounts SET balance = $1 WHERE id = 1' USING {value}`),
		formatBlock(``, `EXECUTE format('UPDATE accounts SET balance = %L WHERE id = 1', {value})`),
		formatBlock(`s text := format('UPDATE %I SET balance = %L WHERE id = 1', btrim('accounts'), {value});`, `EXECUTE s`),
		formatBlock(``, `EXECUTE btrim('UPDATE accounts SET balance = $2 WHERE id = $1') USING (SELECT min(id) FROM events), {value}`),
	} {
		refused = append(refused, strings.NewReplacer("{value}", "("+selectAmount+")", "get_value", "get_price").Replace(template))
		passed = append(passed, strings.NewReplacer("{value}", total, "get_value", "get_total").Replace(template))
	}
	refused = append(refused, `SELECT balance FROM accounts WHERE id = 2; `+
		`SELECT run(format('UPDATE accounts SET balance = %s WHERE id = 1', 1 + `+selectAmount+`))`)
	f.verifySources(changeBoth, "accounts.balance", refused, append(passed,
		formatDynamic(`UPDATE accounts SET balance = CASE WHEN balance > 500 THEN 110 ELSE 105 END WHERE id = 1`),
		formatDynamic(`INSERT INTO accounts AS a VALUES (1, 0, 0) ON CONFLICT (id) DO UPDATE SET balance = `+selectAmount+` WHERE a.balance > 0`),
		formatDynamic(`MERGE INTO accounts USING (SELECT) s ON id = 1 WHEN MATCHED AND balance > 0 THEN UPDATE SET balance = `+selectAmount),
		formatDynamic(formatBlock(`b bigint;`, `SELECT balance INTO b FROM accounts WHERE id = 1; EXECUTE format('UPDATE accounts SET balance = %s WHERE id = 1', b * 2)`)),
		`SELECT apply(1, 'balance', true, `+selectAmount+`)`,
		`INSERT INTO requests VALUES (1, 'balance', true, `+selectAmount+`)`,
		formatDynamic(`UPDATE accounts SET balance = 105 WHERE id = 2; `+doubleBalance),
		formatBlock(``, `IF random() > 1 THEN `+replaceBalance+`; ELSE `+doubleBalance+`; END IF`),
		formatBlock(`n int := 0; r record;`, `FOR r IN SELECT FROM events WHERE amount > 50 LOOP n := n + 1; END LOOP; UPDATE accounts SET balance = n WHERE id = 1`),
	))
}

func TestOverwriteRulePassesDynamicTimes(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `
		CREATE TABLE boards (id int PRIMARY KEY, touched_at timestamptz); INSERT INTO boards VALUES (1);
		CREATE TABLE posts (board_id int);
		CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  EXECUTE format('UPDATE %I SET %I = $1 WHERE id = $2', btrim(TG_ARGV[0]), TG_ARGV[1]) USING now(), NEW.board_id; RETURN NULL; END $$;
		CREATE TRIGGER touch AFTER INSERT ON posts FOR EACH ROW EXECUTE FUNCTION touch('boards', 'touched_at')`)
	const insertPost = `INSERT INTO posts VALUES (1)`
	f.verifySources(insertPost, "boards.touched_at", []string{
		formatBlock(``, `EXECUTE 'UPDATE boards SET touched_at = $1' USING timestamptz '2030-01-01'`),
	}, []string{
		insertPost,
		formatDynamic(insertPost),
		formatBlock(``, `EXECUTE 'UPDATE boards SET touched_at = $1' USING now()`),
		formatBlock(`stamp timestamptz := clock_timestamp();`, `EXECUTE format('UPDATE %I SET touched_at = $1', 'boards') USING stamp`),
		formatBlock(``, `EXECUTE 'UPDATE ' || btrim('boards') || ' SET touched_at = ''' || now() || ''''`),
	})
}

func TestOverwriteRuleCoversFallbacks(t *testing.T) {
	f := newOverwriteFixture(t)
	f.verifySources(addDeposit+`; INSERT INTO accounts (id, balance, points, is_dirty) VALUES (9, 50, 0, true)`, "accounts.balance", []string{
		`UPDATE accounts SET balance = (SELECT coalesce(max(amount), 105) FROM corrections) WHERE id = 1`,
		`UPDATE accounts SET balance = (SELECT coalesce(max(amount), 0) + 105 FROM corrections) WHERE id = 1`,
		`UPDATE accounts SET balance = coalesce((SELECT amount FROM corrections), 104.5) WHERE id = 1`,
		`UPDATE accounts SET balance = coalesce(nullif(points, 100), 105) WHERE id = 1`,
	}, []string{
		`UPDATE accounts SET balance = (SELECT coalesce(max(amount), 105) FROM events)`,
		`UPDATE accounts SET balance = coalesce((SELECT sum(amount) FROM corrections), 0)`,
		`UPDATE accounts SET balance = coalesce(points, 105)`,
		`UPDATE accounts SET balance = coalesce(points, 0) + 1`,
		`UPDATE accounts SET balance = greatest(points, -1)`,
	})
}

func TestOverwriteRuleRecognizesConstantsOfEachType(t *testing.T) {
	f := newOverwriteFixture(t)
	for _, test := range []struct{ typeName, initial, constant, customerValue, relativeValue string }{
		{"timestamptz", `'2020-01-01'`, `'2030-01-01 00:00+09'`, `'2035-01-01'`, `value + '1 day'`},
		{"date", `'2020-01-01'`, `'2030-01-01'`, `'2035-01-01'`, `value + 1`},
		{"jsonb", `'{}'`, `'{"b":1,"a":2}'`, `'{"c": 3}'`, `value || '{"d": 4}'`},
		{"char(5)", `'a'`, `'b'`, `'c'`, `value || 'd'`},
		{"int", `100`, `7 * 10 / 3`, `150`, `value * 2`},
		{"int", `100`, `10.6::int * 10`, `150`, `value + 1`},
		{"int", `100`, `10.45::numeric(3, 1)`, `150`, `value + 1`},
		{"real", `1`, `1.0 / 3`, `2`, `value * 2`},
		{"bytea", `'a'`, `'redacted'`, `'b'`, `value`},
		{"int[]", `'{}'`, `'{1, 2}'`, `'{3}'`, `value`},
		{"interval", `'0'`, `'90 minutes'`, `'1 day'`, `value`},
	} {
		update := `UPDATE plans SET value = CASE WHEN is_flagged THEN ` + test.constant + ` ELSE ` + test.relativeValue + ` END`
		for isFlagged, expected := range map[string]string{"true": "plans.value", "false": ""} {
			f.execute(t, `DROP TABLE IF EXISTS plans; CREATE TABLE plans (id int PRIMARY KEY, is_flagged boolean, value `+test.typeName+`);
				INSERT INTO plans VALUES (1, false, `+test.initial+`)`)
			f.verifyCases([]overwriteCase{{update, `UPDATE plans SET is_flagged = ` + isFlagged + `, value = ` + test.customerValue, expected}})
		}
	}
	f.execute(t, `ALTER TABLE plans ADD last_day date`)
	f.verifyCases([]overwriteCase{
		{`UPDATE plans SET last_day = (SELECT coalesce(max(due_at::date), '1970-01-01') FROM deliveries)`, `UPDATE plans SET last_day = '2023-01-01'`, ""},
	})
}

func TestOverwriteRuleCoversKeyTakeover(t *testing.T) {
	const (
		insertRow = `INSERT INTO accounts (id, balance, points) VALUES (9, 105, 100); `
		takeKey   = `DELETE FROM accounts WHERE id = 1; UPDATE accounts SET id = 1 WHERE id = 9`
		copyRow   = `INSERT INTO accounts (id, balance, points) SELECT 9, balance, points FROM accounts WHERE id = 1; `
	)
	newOverwriteFixture(t).verifyCases([]overwriteCase{
		{insertRow + takeKey, addDeposit, "accounts.balance"},
		{formatDynamic(insertRow + takeKey), addDeposit, "accounts.balance"},
		{copyRow + `UPDATE accounts SET balance = 105 WHERE id = 9; ` + takeKey, addDeposit, "accounts.balance"},

		{insertRow + takeKey, `UPDATE accounts SET balance = 1 WHERE id = 2`, ""},
		{copyRow + takeKey, addDeposit, ""},
		{insertRow + `DELETE FROM accounts WHERE id = 1; UPDATE accounts SET id = 10 WHERE id = 9`, addDeposit, ""},
	})
}

func TestOverwriteRulePassesCursorAndRowTypeGuards(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `
		CREATE FUNCTION fill_coupons() RETURNS void LANGUAGE plpgsql AS $$`+rowTypeUpdate+` WHERE amount IS NULL; END $$;
		CREATE FUNCTION reset_coupons() RETURNS void LANGUAGE plpgsql AS $$`+rowTypeUpdate+`; END $$`)
	const (
		setCurrent = `UPDATE coupons SET amount = 1 WHERE CURRENT OF c`
		allCoupons = `c CURSOR FOR SELECT * FROM coupons FOR UPDATE;`
	)
	f.verifySources(insertCoupon, "coupons.amount", []string{
		`SELECT reset_coupons()`,
		formatBlock(allCoupons, `FOR r IN c LOOP `+setCurrent+`; END LOOP`),
		formatBlock(`c CURSOR FOR SELECT FROM coupons WHERE amount IS NULL OR code <> '' FOR UPDATE;`, `FOR r IN c LOOP `+setCurrent+`; END LOOP`),
		formatBlock(`d CURSOR FOR SELECT FROM coupons WHERE amount IS NULL; `+allCoupons, `FOR r IN c LOOP `+setCurrent+`; END LOOP`),
	}, []string{
		`SELECT fill_coupons()`,
		formatBlock(`c CURSOR FOR SELECT FROM coupons WHERE amount IS NULL FOR UPDATE;`, `FOR r IN c LOOP `+setCurrent+`; END LOOP`),
		formatBlock(allCoupons, `FOR r IN c LOOP IF r.amount IS NULL THEN `+setCurrent+`; END IF; END LOOP`),
		formatBlock(allCoupons, `FOR r IN c LOOP UPDATE coupons SET amount = coalesce(r.amount, 0) + 1 WHERE CURRENT OF c; END LOOP`),
		formatBlock(`c refcursor; r coupons%ROWTYPE;`,
			`OPEN c FOR SELECT * FROM coupons p WHERE p.amount IS NULL FOR UPDATE; LOOP FETCH c INTO r; EXIT WHEN NOT found; `+setCurrent+`; END LOOP`),
	})
}

func TestOverwriteRuleCoversConstantsThatTriggersChange(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `
		CREATE EXTENSION pgcrypto;
		CREATE TABLE logins (id int PRIMARY KEY, password text, recovery_code text, settings jsonb, attempts int, changed_at timestamptz);
		CREATE FUNCTION maintain_login() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  IF NEW.password IS DISTINCT FROM OLD.password THEN NEW.password := crypt(NEW.password, gen_salt('md5')); END IF;
		  NEW.settings := NEW.settings || jsonb_build_object('modified_at', clock_timestamp());
		  NEW.attempts := OLD.attempts + NEW.attempts; NEW.changed_at := now(); RETURN NEW; END $$;
		INSERT INTO logins VALUES (1, 'old', 'old', '{}', 0);
		CREATE TRIGGER maintain BEFORE INSERT OR UPDATE ON logins FOR EACH ROW EXECUTE FUNCTION maintain_login()`)
	const changeLogin = `UPDATE logins SET password = random(), recovery_code = random(), settings = jsonb_build_object('theme', random()), attempts = 1`
	f.verifySources(changeLogin, "logins.", []string{
		`UPDATE logins SET password = 'temporary'`,
		`UPDATE logins SET settings = '{}'`,
		`UPDATE logins SET recovery_code = crypt('temporary', gen_salt('md5'))`,
		`INSERT INTO logins (id, password) VALUES (1, 'temporary') ON CONFLICT (id) DO UPDATE SET password = excluded.password`,
		formatDynamic(`UPDATE logins SET password = 'temporary'`),
		formatDynamic(`UPDATE logins SET settings = '{}'`),
	}, []string{
		`UPDATE logins SET attempts = 1, changed_at = NULL`,
		`UPDATE logins SET settings = settings || '{"is_beta": true}'`,
		`UPDATE logins SET recovery_code = encode(gen_random_bytes(16), 'hex')`,
		formatDynamic(`UPDATE logins SET id = id`),
	})
}

func TestOverwriteRulePassesRecomputedTotals(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `
		CREATE FUNCTION store_total() RETURNS void LANGUAGE sql AS 'UPDATE coupons SET amount = (SELECT sum(amount) FROM events)';
		CREATE FUNCTION recompute() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE total bigint; BEGIN
		  SELECT coalesce(sum(amount), 0) INTO total FROM events; UPDATE coupons SET amount = total; RETURN NULL; END $$;
		CREATE TRIGGER recompute AFTER DELETE ON events FOR EACH ROW EXECUTE FUNCTION recompute()`)
	f.verifySources(`UPDATE events SET amount = 70 WHERE id = 1; UPDATE coupons SET amount = 90`, "coupons.amount", []string{
		`UPDATE events SET amount = 105 WHERE amount > 0; SELECT store_total()`,
		`SELECT store_total() WHERE random() > 1; UPDATE events SET amount = 105 WHERE amount > 0; SELECT store_total()`,
	}, []string{
		`DELETE FROM events WHERE id = 1`,
		`DELETE FROM events WHERE id = 1; SELECT store_total()`,
		`UPDATE notes SET version = version + (SELECT sum(amount) FROM events); UPDATE notes SET version = 0`,
		`UPDATE notes SET version = version + 1; UPDATE notes SET version = version + (SELECT sum(amount) FROM events); UPDATE notes SET version = 0`,
	})
}

func TestOverwriteRuleFollowsConstantsToDependentColumns(t *testing.T) {
	const replaceNet = `UPDATE quotes SET net = 100 WHERE id = 1; `
	f := newOverwriteFixture(t)
	f.execute(t, `
		CREATE TABLE quotes (id int PRIMARY KEY, net int UNIQUE, gross int GENERATED ALWAYS AS (net + 5) STORED, label text);
		CREATE TABLE quote_references (id int PRIMARY KEY, net int DEFAULT 7 REFERENCES quotes (net) ON UPDATE CASCADE ON DELETE SET DEFAULT);
		INSERT INTO quotes VALUES (1, 0), (2, 7); INSERT INTO quote_references VALUES (1, 0);
		CREATE TABLE offers (net int); CREATE TABLE open_offers () INHERITS (offers); INSERT INTO open_offers VALUES (0);
		CREATE FUNCTION copy_gross() RETURNS void LANGUAGE sql AS 'UPDATE coupons SET amount = (SELECT gross FROM quotes WHERE id = 1)';
		CREATE FUNCTION copy_reference() RETURNS void LANGUAGE sql AS 'UPDATE coupons SET amount = (SELECT net FROM quote_references)'`)
	f.verifySources(`UPDATE coupons SET amount = 90`, "coupons.amount", []string{
		replaceNet + `SELECT copy_gross()`,
		`UPDATE open_offers SET net = 105; UPDATE coupons SET amount = (SELECT net FROM offers)`,
		replaceNet + `SELECT copy_reference()`,
		replaceNet + `UPDATE coupons SET amount = gross FROM quotes WHERE quotes.id = 1`,
		`DELETE FROM quotes WHERE id = 1; SELECT copy_reference()`,
	}, []string{
		`SELECT copy_gross()`,
		`UPDATE coupons SET amount = (SELECT net FROM offers)`,
		`UPDATE quotes SET label = 'final'; SELECT copy_gross()`,
		`UPDATE quotes SET net = net + 100; SELECT copy_gross()`,
		`UPDATE quotes SET net = net + 100; SELECT copy_reference()`,
		`INSERT INTO quotes VALUES (3, 50); SELECT copy_reference()`,
		replaceNet + `UPDATE coupons SET amount = amount + gross FROM quotes WHERE quotes.id = 1`,
	})
}

func TestOverwriteRuleKnownBugs(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `
		CREATE TABLE products (id serial PRIMARY KEY, attributes jsonb, price int);
		CREATE UNIQUE INDEX ON products ((attributes ->> 'sku'));
		INSERT INTO products (attributes, price) VALUES ('{"sku": "a"}', 1);
		CREATE TABLE leases (id int PRIMARY KEY, is_reset boolean, ends_at timestamptz, duration interval, tags text[]);
		INSERT INTO leases VALUES (1, false, '2030-01-02 10:00+00', '1 hour', '{a}');
		CREATE TABLE purses (id int PRIMARY KEY, code int, label text); INSERT INTO purses VALUES (1, 7);
		CREATE FUNCTION require_true(is_true boolean) RETURNS void LANGUAGE plpgsql AS 'BEGIN ASSERT is_true; END'`)
	formatGuard := func(guard string) string {
		return formatScalarBlock(`SELECT balance INTO b FROM accounts WHERE id = 1;` + guard + `; UPDATE accounts SET balance = 0 WHERE id = 1`)
	}
	for _, test := range []struct {
		name, source, customerWrite string
		expectsRefusal              bool
	}{
		{
			"a total over a column in which the file sets a constant, in a new row",
			`UPDATE events SET amount = 5 WHERE id = 1; UPDATE coupons SET amount = (SELECT sum(amount) FROM events)`, insertCoupon, false,
		},
		{"a number that moves to a text column", `UPDATE purses SET label = code::text, code = NULL`, `UPDATE purses SET code = code + 1`, false},
		{"a constant that a function guards", formatGuard(`PERFORM require_true(b > 0)`), addDeposit, false},
		{"a constant whose guard also tests FOUND", formatGuard(`IF found AND b < 0 THEN RAISE 'overdrawn'; END IF`), addDeposit, false},
		{"a constant whose guard raises in ELSE", formatGuard(`IF b > 9 THEN c := 1; ELSIF b > 0 THEN c := 2; ELSE RAISE 'overdrawn'; END IF`), addDeposit, false},
		{"format with %L around a subquery", `UPDATE purses SET label = format('%L', (SELECT max(amount) FROM events))`, `UPDATE purses SET label = 'z'`, false},
		{
			"a JSON object with a constant field",
			`UPDATE products SET attributes = jsonb_build_object('version', 2, 'price', price)`, `INSERT INTO products (price) VALUES (2)`, false,
		},
		{
			"a relative branch whose result is within a day of a date literal",
			`UPDATE leases SET ends_at = CASE WHEN is_reset THEN '2030-01-01' ELSE ends_at + '1 minute' END`, `UPDATE leases SET ends_at = ends_at + '1 minute'`, false,
		},
		{
			"a relative branch beside an interval literal",
			`UPDATE leases SET duration = CASE WHEN is_reset THEN interval '0' ELSE duration + '1 hour' END`, `UPDATE leases SET duration = duration + '1 hour'`, false,
		},
		{
			"a relative branch beside an array literal",
			`UPDATE leases SET tags = CASE WHEN is_reset THEN '{x}' ELSE tags || 'b'::text END`, `UPDATE leases SET tags = tags || 'c'::text`, false,
		},
		{
			"a constant in a row whose key an earlier statement computed from changed data",
			`UPDATE deliveries SET id = id + (SELECT sum(amount) FROM events); UPDATE deliveries SET slot = 'cancelled'`, changeBoth, false,
		},
		{
			"an unrelated insert after a delete, under an index on an arbitrary expression",
			`DELETE FROM products; INSERT INTO products (attributes, price) VALUES ('{"sku": "b"}', 1)`, `UPDATE products SET price = 2`, false,
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			isRefused := f.findOverwrite(t, test.source, test.customerWrite, 0) != nil
			require.NotEqual(t, test.expectsRefusal, isRefused, "the bug is fixed: move this case to a regular test")
			t.Skip("expected failure: the overwrite rule misjudges " + test.name)
		})
	}
}
