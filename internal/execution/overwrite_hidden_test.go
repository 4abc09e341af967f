package execution_test

import (
	"strings"
	"testing"
)

// selectByTotal selects the constant c by the sum b.
const selectByTotal = `SELECT sum(amount) INTO b FROM events; IF b > 50 THEN c := 110; ELSE c := 105; END IF; `

func TestOverwriteRuleFollowsConstantsInHiddenCode(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `
		CREATE TABLE commands (sql text);
		CREATE FUNCTION get_price(account int) RETURNS int LANGUAGE sql AS 'SELECT `+selectAmount+`';
		CREATE FUNCTION reprice() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE b bigint; c bigint; BEGIN `+selectByTotal+`
		  UPDATE accounts SET balance = c WHERE id = 1; RETURN NEW; END $$;
		CREATE VIEW price_view AS SELECT 1 AS id; CREATE TRIGGER reprice INSTEAD OF INSERT ON price_view FOR EACH ROW EXECUTE FUNCTION reprice();
		CREATE TRIGGER reprice AFTER INSERT ON corrections FOR EACH ROW EXECUTE FUNCTION reprice();
		CREATE CONSTRAINT TRIGGER reprice AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.version = 9) EXECUTE FUNCTION reprice();
		CREATE FUNCTION forward_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  UPDATE accounts SET balance = NEW.balance WHERE id = OLD.id; RETURN NEW; END $$;
		CREATE VIEW account_view AS SELECT id, balance FROM accounts;
		CREATE TRIGGER forward INSTEAD OF UPDATE ON account_view FOR EACH ROW EXECUTE FUNCTION forward_update();
		CREATE PROCEDURE get_total(INOUT total bigint) LANGUAGE sql AS 'SELECT sum(amount) FROM events';
		CREATE PROCEDURE store_balance(amount bigint) LANGUAGE sql AS 'UPDATE accounts SET balance = $1 WHERE id = 1'`)
	formatHiddenBlock := func(statements string) string { return formatDynamic(formatScalarBlock(statements)) }
	// No code of the file has the text of such a command.
	formatStoredCommand := func(sql string) string {
		return `INSERT INTO commands VALUES ($sql$` + sql + `$sql$); SELECT run(sql) FROM commands`
	}
	const storeConstant = `UPDATE accounts SET balance = c WHERE id = 1`
	f.verifySources(changeBoth, "accounts.balance", []string{
		formatHiddenBlock(selectByTotal + storeConstant),
		formatHiddenBlock(selectBalance + selectByTotal + storeConstant),
		formatHiddenBlock(selectByTotal + `UPDATE accounts SET balance = (SELECT c) WHERE id = 1`),
		formatHiddenBlock(selectByTotal + `CALL store_balance(c + 1)`),
		formatHiddenBlock(selectByTotal + `EXECUTE btrim('UPDATE accounts SET balance = $1 WHERE id = 1') USING c`),
		formatHiddenBlock(selectBalance + selectByTotal + `EXECUTE format('UPDATE accounts SET balance = %s WHERE id = 1', c + 1)`),
		formatHiddenBlock(selectByTotal + `EXECUTE format('CALL store_balance(%s)', c + 1)`),
		formatHiddenBlock(selectByTotal + `INSERT INTO trigger_view VALUES (1, 'balance', false, c + 1)`),
		formatHiddenBlock(selectByTotal + `INSERT INTO rule_view VALUES (1, 'balance', false, c)`),
		formatHiddenBlock(`IF (SELECT sum(amount) FROM events) > 50 THEN ` + replaceBalance + `; ELSE UPDATE accounts SET balance = balance * 2; END IF`),
		formatScalarBlock(`UPDATE accounts SET balance = balance + 1 WHERE id = 2; PERFORM run('INSERT INTO corrections VALUES (1, 1)')`),
		formatDynamic(`INSERT INTO notes VALUES (1, 'reprice', 9)`),
		`INSERT INTO price_view VALUES (1)`,
		`UPDATE account_view SET balance = 1 + ` + selectAmount,
		formatStoredCommand(`UPDATE accounts SET balance = get_price(id) WHERE id = 1`),
		formatStoredCommand(`UPDATE accounts SET balance = (SELECT ` + selectAmount + `) WHERE id = 1`),
		formatStoredCommand(`UPDATE accounts SET balance = ` + selectAmount + ` WHERE id = 1 AND balance IS NOT NULL`),
	}, []string{
		formatHiddenBlock(selectByTotal + `UPDATE accounts SET balance = b WHERE id = 1`),
		formatHiddenBlock(selectByTotal + `UPDATE accounts SET balance = balance + c WHERE id = 1`),
		formatHiddenBlock(selectByTotal + `CALL store_balance(b)`),
		formatHiddenBlock(selectByTotal + storeConstant + ` AND balance > 0`),
		formatHiddenBlock(selectBalance + `UPDATE accounts SET balance = b * 2 WHERE id = 1`),
		formatHiddenBlock(selectBalance + `EXECUTE format('UPDATE %I SET balance = $1 WHERE id = 1', btrim('accounts')) USING b * 2`),
		formatHiddenBlock(selectBalance + `IF b > 500 THEN c := 110; ELSE c := 105; END IF; ` + storeConstant),
		formatHiddenBlock(selectBalance + `EXECUTE format('CALL store_balance(%s)', b * 2)`),
		formatHiddenBlock(`SELECT sum(amount * CASE WHEN id = 1 THEN -1 ELSE 2 END) INTO b FROM events; UPDATE accounts SET balance = b WHERE id = 1`),
		formatScalarBlock(selectBalance + `EXECUTE format('CALL store_balance(%s)', b * 2)`),
		`UPDATE account_view SET balance = balance * 2`,
		formatStoredCommand(`UPDATE accounts SET balance = (SELECT max(amount) FROM events)`),
		formatStoredCommand(`UPDATE accounts SET balance = balance * ` + selectAmount),
	})
	f.verifySources(changeBoth, "accounts.balance", []string{
		formatScalarBlock(selectByTotal + `CALL store_balance(c + 1)`),
		formatScalarBlock(selectByTotal + storeConstant + `; GET DIAGNOSTICS b = ROW_COUNT`),
		formatBlock(``, `EXECUTE btrim('UPDATE accounts SET balance = $1 WHERE id = 1 OR balance = 0') USING `+selectAmount),
		formatBlock(``, `EXECUTE btrim('UPDATE accounts SET balance = $1 WHERE id = 1 AND NOT (balance IS NULL)') USING `+selectAmount),
	}, []string{
		formatScalarBlock(`c := 0; CALL get_total(c); ` + storeConstant),
		formatScalarBlock(`c := 0; PERFORM FROM events WHERE amount > 50; GET DIAGNOSTICS c = ROW_COUNT; ` + storeConstant),
		formatBlock(``, `EXECUTE btrim('UPDATE accounts SET balance = $1 WHERE id = 1 AND (balance IS NULL OR balance > 0)') USING `+selectAmount),
	})
	f.verifySources(`UPDATE events SET amount = 70; UPDATE deliveries SET starts_on = '2040-01-01'`, "deliveries.starts_on", []string{
		formatDynamic(formatBlock(`b bigint; c bigint; d date;`, selectByTotal+`d := date '2030-01-01' + c::int; UPDATE deliveries SET starts_on = d`)),
	}, nil)
}

// The trace cannot show where such a value comes from, so only an equal difference is evidence.
func TestOverwriteRuleComparesValuesOfUnresolvedCode(t *testing.T) {
	f := newOverwriteFixture(t)
	formatQueryLoop := func(value string) string { // No frame of the call stack has the text of this query.
		return formatBlock(`r record;`, `FOR r IN EXECUTE btrim($sql$SELECT apply(1, 'balance', false, (`+value+`)::bigint)$sql$) LOOP END LOOP`)
	}
	f.verifySources(addDeposit+`; UPDATE events SET amount = amount + 900 WHERE id = 1`, "accounts.balance",
		[]string{formatQueryLoop(`SELECT (ARRAY[105, 110])[1 + (sum(amount) > 50)::int] FROM events`)},
		[]string{formatQueryLoop(`SELECT sum(amount) FROM events`), formatQueryLoop(`SELECT balance + 5 FROM accounts WHERE id = 1`)})
}

func TestOverwriteRuleNeedsTransferOfEachValue(t *testing.T) {
	formatLoop := func(transfer, after string) string {
		return formatBlock(`r record; total bigint := 0;`,
			`FOR r IN SELECT * FROM accounts LOOP `+transfer+`; UPDATE accounts SET balance = 0 WHERE id = r.id; END LOOP`+after)
	}
	const clearBalance = `UPDATE accounts SET balance = 0 WHERE id = 1`
	// The customer's account is transferred if {id} is 1, and omitted if it is 2.
	var refused, passed []string
	for _, template := range []string{
		formatLoop(`UPDATE events SET amount = amount + r.balance WHERE id = r.id + 1 - {id}`, ``),
		formatLoop(`IF r.id >= {id} THEN INSERT INTO corrections VALUES (r.id, -r.balance); END IF`, ``),
		formatLoop(`IF r.id >= {id} THEN total := total + r.balance; END IF; UPDATE events SET amount = amount + r.balance WHERE id = 1 AND r.id >= {id}`, ``),
		formatLoop(`PERFORM post_entry(r.id, -r.balance, {id})`, ``),
		`SELECT post_entry(id, -balance, {id}) FROM accounts; UPDATE accounts SET balance = 0`,
		`INSERT INTO coupons SELECT CASE WHEN id < {id} THEN 'spring' ELSE id::text END, -balance FROM accounts ON CONFLICT DO NOTHING; UPDATE accounts SET balance = 0`,
		formatScalarBlock(selectBalance + `UPDATE events SET amount = amount + b WHERE id = 2 * {id}; UPDATE events SET amount = amount + 5; ` + clearBalance),
		formatScalarBlock(selectBalance + `IF {id} = 1 THEN INSERT INTO corrections VALUES (1, -b); END IF; INSERT INTO corrections VALUES (1, -5); ` + clearBalance),
		formatScalarBlock(selectBalance + `SELECT balance INTO c FROM accounts WHERE id = 2; UPDATE events SET amount = amount + b WHERE id = 2 * {id};
			UPDATE events SET amount = amount + c WHERE id = 1; UPDATE accounts SET balance = 0 WHERE id = 2; ` + clearBalance),
	} {
		refused, passed = append(refused, strings.ReplaceAll(template, "{id}", "2")), append(passed, strings.ReplaceAll(template, "{id}", "1"))
	}
	f := newOverwriteFixture(t)
	f.execute(t, `CREATE FUNCTION post_entry(account int, amount bigint, minimum_id int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		IF account >= minimum_id THEN INSERT INTO corrections VALUES (account, amount); END IF; END $$`)
	f.verifySources(addDeposit, "accounts.balance", refused, append(passed,
		formatLoop(`INSERT INTO corrections VALUES (r.id, r.balance * -0.9)`, ``),
		formatLoop(`total := total + r.balance`, `; UPDATE events SET amount = total + amount WHERE id = 1; UPDATE events SET amount = amount + 5`),
		formatLoop(`total := total + r.balance`, `; UPDATE events SET amount = total * 0.9 WHERE id = 1`),
		formatScalarBlock(selectBalance+`UPDATE events SET amount = amount + b * 0.9 WHERE id = 1; `+clearBalance),
		`INSERT INTO corrections SELECT id, balance * -0.9 FROM accounts WHERE balance > 0; UPDATE accounts SET balance = 0`,
	))
	// Another account's transfer has the same amount, also if that account is cleared by a later statement.
	const setEqualBalances = `UPDATE accounts SET balance = 1000 WHERE id < 3`
	f.verifyCases([]overwriteCase{{refused[1], setEqualBalances, "accounts.balance"}, {passed[1], setEqualBalances, ""}})

	f.execute(t, `CREATE DOMAIN cents AS bigint; CREATE TABLE purses (id int PRIMARY KEY, balance cents); INSERT INTO purses VALUES (1, 5)`)
	f.verifySources(`UPDATE purses SET balance = balance + 1`, "purses.balance",
		[]string{`INSERT INTO corrections SELECT id, -balance FROM purses WHERE balance < 0; INSERT INTO corrections VALUES (1, 1); UPDATE purses SET balance = 0`},
		[]string{`INSERT INTO corrections SELECT id, -balance FROM purses WHERE balance > 0; UPDATE purses SET balance = 0`})
}

func TestOverwriteRuleCoversConstantsBesideEmptyGroups(t *testing.T) {
	// The column {column} is NULL in each row in refused, and in no row in passed.
	var refused, passed []string
	for _, value := range []string{
		`105 + count({column}) FROM readings GROUP BY account`,
		`105 + coalesce(sum({column}), 0) FROM readings GROUP BY account`,
		`concat('105', max({column}))::int FROM readings GROUP BY account`,
		`format('105%s', max({column}))::int FROM readings GROUP BY account`,
		`105 + count({column}) OVER (PARTITION BY account) FROM readings`,
	} {
		template := `UPDATE accounts a SET balance = s.value FROM (SELECT account, ` + value + `) s (id, value) WHERE s.id = a.id`
		refused = append(refused, strings.ReplaceAll(template, "{column}", "missing"))
		passed = append(passed, strings.ReplaceAll(template, "{column}", "present"), strings.ReplaceAll(template, "{column}", "account"))
	}
	f := newOverwriteFixture(t)
	f.execute(t, `CREATE TABLE readings (account int NOT NULL, present int, missing int); INSERT INTO readings VALUES (1, 7), (9, 7)`)
	f.verifySources(addDeposit+`; INSERT INTO accounts (id, balance, points, is_dirty) VALUES (9, 50, 0, true)`, "accounts.balance", append(refused,
		`UPDATE accounts SET balance = (SELECT concat('105', stddev(account))::numeric FROM readings WHERE account = 1 GROUP BY account) WHERE id = 1`,
		`UPDATE accounts a SET balance = 105 + n FROM (SELECT account, count(*) OVER (ORDER BY account ROWS BETWEEN 1 PRECEDING AND 1 PRECEDING) n FROM readings) s WHERE account = a.id`,
	), append(passed,
		`UPDATE accounts a SET balance = 105 + n FROM (SELECT account, count(*) n FROM readings GROUP BY 1) s WHERE account = a.id`,
		`UPDATE accounts a SET balance = format('1%s', (SELECT max(present) FROM readings WHERE account = a.id))::int WHERE id IN (1, 9)`,
	))
}

const (
	createProfiles = `CREATE TABLE profiles (id int PRIMARY KEY, tier text, settings jsonb, tags text[]); INSERT INTO profiles VALUES (1, 'gold', '{}', '{}')`
	changeProfiles = `UPDATE profiles SET settings = jsonb_build_object('plan', random()), tags = ARRAY[random()::text], tier = random()`
)

func TestOverwriteRuleCoversConstantPartsBesideChangingValues(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createProfiles)
	f.verifySources(changeProfiles, "profiles.", []string{
		`UPDATE profiles SET settings = jsonb_build_object('plan', 'basic', 'changed_at', now())`,
		`UPDATE profiles SET settings = jsonb_build_object('plan', 'basic', 'tier', tier)`,
		`UPDATE profiles SET settings = jsonb_set('{"plan": "basic"}', '{changed_at}', to_jsonb(now()))`,
		`UPDATE profiles SET settings = '{"plan": "basic"}'::jsonb || jsonb_build_object('id', id)`,
		`UPDATE profiles SET settings = '{"plan": "basic"}' || jsonb_build_object('changed_at', now())`,
		`UPDATE profiles SET tags = ARRAY['x'] || tier`,
		formatDynamic(`UPDATE profiles SET settings = jsonb_build_object('plan', 'basic', 'changed_at', now())`),
	}, []string{
		`UPDATE profiles SET settings = settings || jsonb_build_object('plan', 'basic', 'changed_at', now())`,
		`UPDATE profiles SET settings = coalesce(settings, '{}') || '{"is_beta": true}'`,
		`UPDATE profiles SET settings = jsonb_set(settings, '{is_beta}', 'true')`,
		`UPDATE profiles SET settings = jsonb_build_object('plan', settings -> 'plan', 'version', 2)`,
		`UPDATE profiles SET settings = jsonb_build_object('id', id) || jsonb_build_object('tier', tier, 'changed_at', now())`,
		`UPDATE profiles SET tags = ARRAY['x'] || tags`,
		`UPDATE profiles SET tags = ARRAY[id::text] || tier`,
		`UPDATE profiles SET tags = ('{' || tier || '}')::text[]`,
		formatDynamic(`UPDATE profiles SET settings = settings || jsonb_build_object('plan', 'basic', 'changed_at', now())`),
		formatBlock(`s jsonb;`, `SELECT settings INTO s FROM profiles WHERE id = 1; UPDATE profiles SET settings = s || '{"is_beta": true}' WHERE id = 1`),
	})
}

func TestOverwriteRuleCoversJSONConstructorsPrependAndCoalesce(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createProfiles)
	const stampObject = `JSON_OBJECT('plan': 'basic', 'changed_at': now() RETURNING jsonb)`
	formatLoop := func(assignment string) string {
		return formatBlock(`r record;`, `FOR r IN SELECT * FROM profiles LOOP UPDATE profiles SET `+assignment+` WHERE id = r.id; END LOOP`)
	}
	f.verifySources(changeProfiles, "profiles.", []string{
		`UPDATE profiles SET settings = ` + stampObject,
		`UPDATE profiles SET settings = JSON_ARRAY('basic', now() RETURNING jsonb)`,
		`UPDATE profiles SET settings = JSON_OBJECT('plan': 'basic', 'tier': tier)::jsonb`,
		`UPDATE profiles SET settings = '{"plan": "basic"}' || JSON_OBJECT('changed_at': now() RETURNING jsonb)`,
		`UPDATE profiles SET settings = coalesce(jsonb_build_object('plan', 'basic', 'changed_at', now()), '{}')`,
		`UPDATE profiles SET settings = coalesce(` + stampObject + `, '{}')`,
		`UPDATE profiles SET tags = array_prepend(tier, ARRAY['x'])`,
		`UPDATE profiles SET tags = array_prepend('x', '{}'::text[])`,
		formatDynamic(`UPDATE profiles SET settings = ` + stampObject),
	}, []string{
		`UPDATE profiles SET settings = settings || ` + stampObject,
		`UPDATE profiles SET settings = coalesce(settings, '{}') || ` + stampObject,
		`UPDATE profiles SET settings = coalesce(settings, ` + stampObject + `)`,
		`UPDATE profiles SET settings = jsonb_set(settings, '{audit}', ` + stampObject + `)`,
		`UPDATE profiles SET settings = JSON_OBJECT('plan': settings -> 'plan', 'version': 2 RETURNING jsonb)`,
		`UPDATE profiles SET settings = JSON_OBJECT('tier': tier, 'changed_at': now() RETURNING jsonb)`,
		`UPDATE profiles SET settings = JSON_ARRAY(id, tier RETURNING jsonb)`,
		`UPDATE profiles SET settings = coalesce(jsonb_set(settings, '{is_beta}', 'true'), '{}')`,
		`UPDATE profiles SET settings = coalesce(jsonb_build_object('tier', tier), '{}')`,
		`UPDATE profiles SET tags = array_prepend('x', tags)`,
		`UPDATE profiles SET tags = array_prepend(tier, '{}')`,
		`UPDATE profiles SET tags = array_prepend(tier, ARRAY[]::text[])`,
		`UPDATE profiles SET tags = array_prepend(tier, NULL::text[])`,
		`UPDATE profiles SET tags = array_prepend(tier, coalesce(tags, '{}'))`,
		`UPDATE profiles SET tags = array_prepend(tier, ARRAY[id::text])`,
		`UPDATE profiles SET tags = coalesce(array_append(tags, 'x'), '{}')`,
		formatLoop(`settings = r.settings || ` + stampObject),
		formatLoop(`settings = JSON_OBJECT('version': 2, 'data': r.settings RETURNING jsonb)`),
		formatLoop(`tags = array_prepend('x', r.tags)`),
		formatLoop(`tags = coalesce(array_append(r.tags, 'x'), '{}')`),
		formatDynamic(`UPDATE profiles SET settings = settings || ` + stampObject),
	})
}

func TestOverwriteRuleCoversInsertBeforeDelete(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `CREATE TABLE members (id int PRIMARY KEY, email text UNIQUE DEFERRABLE INITIALLY DEFERRED, plan text); INSERT INTO members VALUES (1, 'ada', 'trial')`)
	const (
		deleteMember  = `; DELETE FROM members WHERE id = 1`
		replaceMember = `INSERT INTO members VALUES (2, 'ada', 'basic')` + deleteMember
		changePlan    = `UPDATE members SET plan = plan || 'x'`
	)
	f.verifyCases([]overwriteCase{
		{replaceMember, changePlan, "members.plan"},
		{formatDynamic(replaceMember), changePlan, "members.plan"},

		{replaceMember, addDeposit, ""},
		{"-- pgland:overwrite members.plan\n" + replaceMember, changePlan, ""},
		{`INSERT INTO members VALUES (2, 'bob', 'basic')` + deleteMember, changePlan, ""},
		{`INSERT INTO members SELECT 2, email, plan FROM members` + deleteMember, changePlan, ""},
	})
}

func TestOverwriteRuleIgnoresConditionsOfOuterJoins(t *testing.T) {
	const update = `UPDATE accounts a SET balance = 105 FROM accounts b `
	newOverwriteFixture(t).verifySources(addDeposit, "accounts.balance", []string{
		update + `LEFT JOIN events e ON e.id = b.id AND e.amount = b.balance WHERE b.id = a.id`,
		update + `LEFT JOIN (SELECT amount AS balance FROM events) e USING (balance) WHERE b.id = a.id`,
	}, []string{
		update + `JOIN events e ON e.id = b.id AND e.amount < b.balance WHERE b.id = a.id`,
		update + `LEFT JOIN events e ON e.id = b.id WHERE b.id = a.id AND b.balance > 0`,
		`UPDATE accounts a SET balance = e.amount FROM accounts b LEFT JOIN events e ON e.id = b.id AND e.amount < b.balance WHERE b.id = a.id AND a.id = 1`,
	})
}
