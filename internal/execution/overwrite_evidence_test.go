package execution_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	addDeposit     = `UPDATE accounts SET balance = balance + 900 WHERE id = 1`
	replaceBalance = `UPDATE accounts SET balance = 105 WHERE id = 1`
)

func TestOverwriteRuleRefusesUnmatchedRows(t *testing.T) {
	const (
		upsertPlan = `INSERT INTO subscriptions (email, plan) VALUES ('bob', 'free') ON CONFLICT (email) DO UPDATE SET plan = excluded.plan`
		insertPlan = `INSERT INTO subscriptions (email, plan) VALUES ('bob', 'paid')`
		freeze     = `UPDATE accounts SET status = 'frozen', balance = 900 WHERE id = 2`
		insertRow  = `INSERT INTO accounts (id, balance, points) VALUES (9, 50, 0)`
		ownRow     = `INSERT INTO subscriptions (email, plan) VALUES (random(), 'new'); UPDATE subscriptions SET email = email || 'x' WHERE plan = 'new'; `
	)
	newOverwriteFixture(t).verifyCases([]overwriteCase{
		{upsertPlan, insertPlan, "has 'paid'"},
		{upsertPlan + `; UPDATE subscriptions SET plan = 'x' WHERE email = 'ada'`, insertPlan, "a value that the rehearsal did not see"},
		{formatDynamic(upsertPlan), insertPlan, "has 'paid'"},
		{formatDynamic(`INSERT INTO accounts (id, balance, points) VALUES (9, 0, 0), (1, 0, 0) ON CONFLICT (id) DO UPDATE SET balance = 7`), insertRow, "id=9"},
		{`MERGE INTO accounts USING (VALUES (9)) v (k) ON id = k WHEN MATCHED THEN UPDATE SET balance = 7 WHEN NOT MATCHED THEN INSERT VALUES (k, 7, 0)`, insertRow, "id=9"},
		{insertRow + ` ON CONFLICT DO NOTHING; UPDATE accounts SET balance = 5 WHERE id = 9`, insertRow, "id=9"},
		{`UPDATE accounts SET balance = 5 WHERE id = 1 OR status = 'frozen'`, freeze, "row id=2 has '900'"},
		{formatDynamic(`UPDATE accounts SET balance = balance + 1; UPDATE accounts SET balance = 5 WHERE status = 'frozen'; UPDATE accounts SET balance = balance + points`),
			freeze + `; UPDATE accounts SET points = 1 WHERE id = 2`, "id=2"},

		{upsertPlan, `INSERT INTO subscriptions (email, plan) VALUES ('bob', 'free')`, ""},
		{`UPDATE coupons SET amount = 1 WHERE amount IS NULL`, `INSERT INTO coupons VALUES ('fall')`, ""},
		{ownRow + `UPDATE subscriptions SET plan = 'a' WHERE email <> 'ada'; UPDATE subscriptions SET plan = 'b' WHERE email <> 'ada'`, addDeposit, ""},
		{`INSERT INTO events VALUES (random(10, 1000000), 1, 0); UPDATE events SET day = day + 1 WHERE id > 9; UPDATE events SET amount = 1 WHERE id > 9`, addDeposit, ""},
	})
}

func TestOverwriteRuleCoversKeysAndMoves(t *testing.T) {
	newOverwriteFixture(t).verifyCases([]overwriteCase{
		{`UPDATE events SET day = 1 WHERE id = 1`, `UPDATE events SET day = 2 WHERE id = 1`, "events.day"},
		{formatDynamic(`UPDATE events SET day = 1 WHERE id = 1`), `UPDATE events SET day = 2 WHERE id = 1`, "events.day"},
		{`UPDATE events SET day = day + 1 WHERE id = 1; UPDATE events SET amount = 105 WHERE id = 1`, `UPDATE events SET amount = 70`, "now has '70'"},

		{`UPDATE events SET day = 2 WHERE id = 1`, `UPDATE events SET amount = 70`, ""},
		{`UPDATE events SET day = day + 1 WHERE id = 1; UPDATE events SET amount = 105 WHERE id = 1`, `UPDATE events SET amount = 70 WHERE id = 2`, ""},
	})
}

func TestOverwriteRuleCoversElementsAndOtherKeys(t *testing.T) {
	const replacePlan = `DELETE FROM subscriptions WHERE email = 'ada'; INSERT INTO subscriptions (email, plan) VALUES ('ada', 'free')`
	newOverwriteFixture(t).verifyCases([]overwriteCase{
		{`UPDATE subscriptions SET seats[1] = 5`, `UPDATE subscriptions SET seats = '{2,2}'`, "subscriptions.seats"},
		{replacePlan, `UPDATE subscriptions SET plan = 'paid'`, "subscriptions.plan"},
		{`DELETE FROM coupons WHERE code = 'spring'; INSERT INTO coupons VALUES ('spring', 7)`, `UPDATE coupons SET amount = 6`, "coupons.amount"},
		{`UPDATE notes SET note = 'mine'`, `UPDATE notes SET note = CASE note WHEN 'first' THEN 'second' ELSE 'first' END`, "notes.note"},
		{`UPDATE notes SET note = 'mine'`, `INSERT INTO notes VALUES (1, 'first', 1)`, "notes.note"},

		{`UPDATE subscriptions SET seats[1] = seats[1] + 1`, `UPDATE subscriptions SET seats = '{2,2}'`, ""},
		{replacePlan + `; UPDATE subscriptions SET plan = 'new'`, addDeposit, ""},
		{`DELETE FROM coupons; INSERT INTO coupons SELECT 'spring', 7 FROM accounts WHERE balance > 100`, addDeposit, ""},
		{`UPDATE notes SET version = random(1, 1000000); UPDATE notes SET note = 'mine'; UPDATE notes SET version = 0`, addDeposit, ""},
	})
}

func TestOverwriteRuleCoversSubscriptsAndFields(t *testing.T) {
	const (
		incrementLimit = `UPDATE profiles SET settings['limit'] = to_jsonb(settings['limit']::int + 1)`
		incrementUsage = `UPDATE profiles SET quota.used = (quota).used + 1`
	)
	f := newOverwriteFixture(t)
	f.execute(t, `
		CREATE TYPE usage_quota AS (used int, maximum int);
		CREATE TABLE profiles (id int PRIMARY KEY, settings jsonb, quota usage_quota);
		INSERT INTO profiles VALUES (1, '{"limit": 10}', '(10,100)')`)
	f.verifyCases([]overwriteCase{
		{`UPDATE profiles SET settings['limit'] = '5'`, incrementLimit, "profiles.settings"},
		{`UPDATE profiles SET quota.used = 5`, incrementUsage, "profiles.quota"},

		{incrementLimit, incrementLimit, ""},
		{incrementUsage, incrementUsage, ""},
		{`UPDATE profiles SET settings['limit'] = '5'`, incrementUsage, ""},
		{`UPDATE profiles SET quota.used = 5`, incrementLimit, ""},
	})
}

func TestOverwriteRuleRejectsFalseProofs(t *testing.T) {
	var cases []overwriteCase
	formatBlock := func(body string) string {
		return "DO $$ DECLARE k int := 2; b bigint; c refcursor; BEGIN " + body + "; END $$"
	}
	for _, source := range []string{
		`CREATE TEMP TABLE p (LIKE accounts); INSERT INTO p (id, balance, points, status, is_dirty) VALUES (1, 105, 0, '', true);
		 UPDATE accounts SET balance = (SELECT balance FROM p WHERE p.id = accounts.id) WHERE id = 1`,
		`INSERT INTO corrections VALUES (1, 105); UPDATE accounts a SET balance = (SELECT sum(amount) FROM corrections c WHERE c.id = a.id) WHERE id = 1`,
		`INSERT INTO corrections VALUES (1, 105); UPDATE accounts SET balance = (SELECT count(*) FROM corrections) WHERE id = 1`,
		`UPDATE events SET amount = 105 WHERE amount = 10; UPDATE accounts SET balance = (SELECT amount FROM events WHERE id = 1) WHERE id = 1`,
		`UPDATE accounts SET balance = get_list_price(id) WHERE id = 1`,
		`UPDATE accounts SET balance = split_part('105,110', ',', id)::int WHERE id = 1`,
		`UPDATE accounts SET balance = greatest(105, id) WHERE id = 1`,
		`WITH c AS (TABLE accounts) ` + replaceBalance + ` AND (SELECT balance FROM c WHERE id = 2) > 0`,
		`WITH c AS (TABLE accounts) ` + replaceBalance + ` AND id IN (SELECT id FROM c) AND (SELECT balance FROM c WHERE id = 2) > 0`,
		replaceBalance + ` AND tableoid = 'accounts'::regclass`,
		`SELECT set_balance(1, 105)`,
		formatBlock(`PERFORM balance FROM accounts`) + `; ` + replaceBalance,
		`SELECT count(q::text) FROM (SELECT balance FROM accounts WHERE id = 1) q; ` + replaceBalance,
		formatBlock(`CREATE TABLE saved AS SELECT id, balance FROM accounts WHERE id = 1`) + `; ` + replaceBalance,
		`CREATE TABLE saved (LIKE corrections); WITH s AS (INSERT INTO saved SELECT id, balance FROM accounts RETURNING id) SELECT count(*) FROM s; ` + replaceBalance,
		`CREATE TABLE IF NOT EXISTS corrections (LIKE accounts); INSERT INTO corrections SELECT id, balance FROM accounts; ` + replaceBalance,
		`INSERT INTO archived_accounts SELECT * FROM accounts WHERE id = 1; ` + replaceBalance,
		`DECLARE fixes CURSOR FOR SELECT apply(1, 'balance', false, 105); FETCH ALL fixes`,
		`DECLARE unused CURSOR FOR SELECT balance FROM accounts; ` + replaceBalance,
		`SELECT sum(balance) FILTER (WHERE id = 2) FROM accounts; ` + replaceBalance,
		`SELECT * FROM (SELECT id, balance FROM accounts) a ORDER BY id DESC LIMIT 1; ` + replaceBalance,
		`SELECT (SELECT balance FROM accounts WHERE id = 1) FROM corrections; ` + replaceBalance,
		`SELECT balance FROM accounts WHERE status = 'x'; UPDATE accounts SET status = 'x' WHERE id = 1; UPDATE accounts SET balance = 105 WHERE status = 'x'`,
		`SELECT balance FROM accounts WHERE points % 2 = 1; UPDATE accounts SET points = points + 1; UPDATE accounts SET balance = 105 WHERE points % 2 = 1`,
		formatBlock(`IF k = 2 THEN RETURN; END IF; PERFORM balance FROM accounts`) + `; ` + replaceBalance,
		formatBlock(`OPEN c FOR SELECT balance FROM accounts; ` + replaceBalance),
		formatBlock(`SELECT balance INTO b FROM accounts ORDER BY id DESC; ` + replaceBalance),
		formatBlock(`PERFORM balance FROM accounts WHERE id = k; FOREACH k IN ARRAY ARRAY[1] LOOP UPDATE accounts SET balance = 105 WHERE id = k; END LOOP`),
		formatBlock(`EXECUTE 'SELECT balance FROM accounts WHERE id = $1' USING 2; EXECUTE 'UPDATE accounts SET balance = 105 WHERE id = $1' USING 1`),
	} {
		cases = append(cases, overwriteCase{source, addDeposit, "accounts.balance"})
	}
	for _, source := range []string{
		replaceBalance + ` AND (SELECT balance FROM accounts WHERE id = 1) > 0`,
		formatBlock(`FOREACH k IN ARRAY ARRAY[1] LOOP SELECT balance INTO b FROM accounts WHERE id = k; IF b > 0 THEN UPDATE accounts SET balance = 105 WHERE id = k; END IF; END LOOP`),
		`INSERT INTO corrections SELECT id, -balance FROM accounts WHERE id = 1; ` + replaceBalance,
		`UPDATE accounts SET balance = abs(points) WHERE id = 1`,
		`UPDATE accounts SET balance = (SELECT count(*) FROM events) WHERE id = 1`,
	} {
		cases = append(cases, overwriteCase{source, addDeposit, ""})
	}
	newOverwriteFixture(t).verifyCases(append(cases, []overwriteCase{
		{`UPDATE deliveries SET slot = 'tomorrow'::delivery_slot`, `UPDATE deliveries SET slot = 'cancelled'`, "deliveries.slot"},
		{formatDynamic(`UPDATE deliveries SET starts_on = '2020-01-01'`), `UPDATE deliveries SET starts_on = '2040-01-01'`, "deliveries.starts_on"},
		{formatDynamic(`UPDATE deliveries SET ends_on = '2020-01-01'`), `UPDATE deliveries SET ends_on = '2040-01-01'`, "deliveries.ends_on"},
		{`UPDATE deliveries SET ends_on = 'tomorrow'::date`, `UPDATE deliveries SET ends_on = '2040-01-01'`, ""},
	}...))
}

func TestOverwriteRuleTrustsNoTextOfAnEarlierRelease(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `CREATE TABLE terms (id int PRIMARY KEY, ends_at timestamptz); INSERT INTO terms VALUES (1, '2030-01-01 00:00Z')`)
	// The earlier text of a value in another time zone resembles that of another value.
	first := f.rehearse(t, formatDynamic(`UPDATE terms SET ends_at = '2031-01-01 09:00Z'`))
	first.Evidence.BeforeImages["public.terms"].Formats = nil
	f.execute(t, `UPDATE terms SET ends_at = '2040-01-01 00:00Z'`)
	newest := f.rehearse(t, formatDynamic(`UPDATE terms SET ends_at = '2031-01-01 00:00Z'`))
	require.NotNil(t, f.compareExecution(t, newest, first, 0))
}

func TestOverwriteRefusalNamesAnUpgrade(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `CALL reset_rows()`)
	first := f.rehearse(t, replaceBalance)
	newest := f.rehearse(t, replaceBalance)
	// An earlier release recorded no corresponding row, or not even the table.
	images := first.Evidence.BeforeImages["public.accounts"]
	images.Formats = nil
	clear(images.Rows)
	require.Contains(t, f.compareExecution(t, newest, first, 0).Message, "an earlier release of pgland rehearsed it, so submit it again")
	clear(first.Evidence.BeforeImages)
	require.Contains(t, f.compareExecution(t, newest, first, 0).Message, "after an upgrade of pgland, submit it again")
}
