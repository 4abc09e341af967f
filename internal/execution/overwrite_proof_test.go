package execution_test

import (
	"strings"
	"testing"
)

const selectBalance = `SELECT balance INTO b FROM accounts WHERE id = 1; `

func formatScalarBlock(statements string) string {
	return formatBlock(`b bigint; c bigint; s text;`, statements)
}

func TestOverwriteRuleIgnoresReadsWithoutEffect(t *testing.T) {
	const then = ` THEN ` + replaceBalance + `; END IF`
	newOverwriteFixture(t).verifySources(addDeposit, "accounts.balance", []string{
		`SELECT balance FROM accounts WHERE id = 1 FOR UPDATE; ` + replaceBalance,
		`SELECT count(*) FROM accounts WHERE balance > 0; ` + replaceBalance,
		`SELECT run('SELECT ' || balance) FROM accounts WHERE id = 1; ` + replaceBalance,
		`UPDATE accounts SET status = 'overdrawn' WHERE balance < 0; ` + replaceBalance,
		`CREATE TEMP TABLE due AS SELECT id FROM accounts WHERE balance > 0; ` + replaceBalance,
		`CREATE TEMP TABLE planned AS SELECT id, 105 - balance AS difference FROM accounts; ` + replaceBalance,
		`UPDATE accounts SET balance = 105 WHERE id IN (SELECT id FROM accounts ORDER BY id, balance LIMIT 1)`,
		`UPDATE accounts SET balance = 105 WHERE id IN (SELECT id FROM accounts ORDER BY balance LIMIT 1000)`,
		`UPDATE accounts SET balance = 105 WHERE id IN (SELECT id FROM accounts GROUP BY id, balance)`,
		`UPDATE accounts a SET balance = 105 FROM (SELECT id, balance + 1 AS unused FROM accounts) s WHERE s.id = a.id`,
		formatScalarBlock(`PERFORM balance FROM accounts WHERE id = 1; ` + replaceBalance),
		formatScalarBlock(`EXECUTE 'SELECT balance FROM accounts WHERE id = 1'; ` + replaceBalance),
		formatScalarBlock(selectBalance + `RAISE NOTICE 'was %', b; ` + replaceBalance),
		formatScalarBlock(selectBalance + replaceBalance + `; RAISE NOTICE 'changed by %', 105 - b`),
		formatScalarBlock(selectBalance + `PERFORM b; c := b + 1; ` + replaceBalance),
		formatScalarBlock(selectBalance + `IF b <> 100 THEN RAISE NOTICE 'unexpected'; END IF; ` + replaceBalance),
		formatScalarBlock(selectBalance + replaceBalance + `; IF b <> 100 THEN RETURN; END IF`),
		formatScalarBlock(selectBalance + `IF false AND b <> 100 THEN RAISE 'changed'; END IF; ` + replaceBalance),
		formatScalarBlock(selectBalance + `IF false AND b <> 100 THEN NULL; ELSE ` + replaceBalance + `; END IF`),
		formatScalarBlock(selectBalance + `IF true OR b = 100` + then),
		formatScalarBlock(selectBalance + `IF b IS NULL THEN RAISE 'missing'; END IF; ` + replaceBalance),
		formatRecordUpdate("record", `IF r.balance IS NOT NULL`+then),
		replaceBalance + ` AND balance IS NOT NULL`,
		formatScalarBlock(selectBalance + replaceBalance + `; IF found THEN RETURN; END IF; ASSERT b = 100`),
		`CREATE TABLE IF NOT EXISTS coupons (code text, amount int); ` + formatScalarBlock(selectBalance+`UPDATE coupons SET amount = b; `+replaceBalance),
		formatScalarBlock(selectBalance + `IF b <> 100 THEN IF false THEN RAISE 'changed'; END IF; END IF; ` + replaceBalance),
		formatScalarBlock(selectBalance + `BEGIN ASSERT b = 100; EXCEPTION WHEN assert_failure THEN NULL; END; ` + replaceBalance),
		formatScalarBlock(`IF false AND EXISTS (SELECT FROM accounts WHERE id = 1 AND balance <> 100) THEN RAISE 'changed'; END IF; ` + replaceBalance),
		formatScalarBlock(`PERFORM FROM accounts WHERE id = 1 AND balance > 0; PERFORM 1; IF found` + then),
	}, []string{
		formatScalarBlock(`PERFORM FROM accounts WHERE id = 1 AND balance > 0; IF NOT found THEN RAISE 'empty'; END IF; ` + replaceBalance),
		formatScalarBlock(`IF EXISTS (SELECT FROM accounts WHERE id = 1 AND balance > 0)` + then),
		formatScalarBlock(`IF (SELECT balance FROM accounts WHERE id = 1) < 0 THEN RETURN; END IF; ` + replaceBalance),
		formatScalarBlock(selectBalance + `IF found AND b > 0` + then),
		formatScalarBlock(selectBalance + `IF b < 0 THEN NULL; ELSIF found` + then),
		formatScalarBlock(selectBalance + `IF NOT found THEN NULL; ELSIF b < 0 THEN NULL; ELSE ` + replaceBalance + `; END IF`),
		formatScalarBlock(selectBalance + `IF b > 0 THEN NULL; ELSE RAISE 'empty'; END IF; ` + replaceBalance),
		formatScalarBlock(selectBalance + replaceBalance + `; IF b < 0 THEN RAISE 'overdrawn'; END IF`),
		formatScalarBlock(selectBalance + `CASE WHEN b < 0 THEN NULL; ELSE ` + replaceBalance + `; END CASE`),
		formatScalarBlock(selectBalance + `CASE b WHEN 0 THEN NULL; ELSE ` + replaceBalance + `; END CASE`),
		formatScalarBlock(selectBalance + `IF b > 0 THEN PERFORM apply(1, 'balance', false, 105); END IF`),
		formatScalarBlock(selectBalance + `IF b > 500 THEN c := 110; ELSE c := 105; END IF; UPDATE accounts SET balance = c WHERE id = 1`),
		formatScalarBlock(selectBalance + `c := 105; IF b > 500 THEN c := 110; END IF; UPDATE accounts SET balance = c WHERE id = 1`),
		formatBlock(`r record;`, `FOR r IN SELECT * FROM accounts LOOP CONTINUE WHEN r.balance < 0; UPDATE accounts SET balance = 0 WHERE id = r.id; END LOOP`),
	})
}

func TestOverwriteRulePassesBackfillsByWorklist(t *testing.T) {
	const (
		selectCodes = `SELECT code FROM coupons WHERE amount IS NULL`
		fillCode    = ` LOOP UPDATE coupons SET amount = 1 WHERE code = k; END LOOP`
	)
	newOverwriteFixture(t).verifySources(insertCoupon, "coupons.amount", nil, []string{
		`CREATE TEMP TABLE due AS ` + selectCodes + `; UPDATE coupons SET amount = 1 WHERE code IN (TABLE due)`,
		`CREATE TEMP TABLE due (code text); INSERT INTO due ` + selectCodes + `; ` + formatBlock(`k text;`, `FOR k IN TABLE due`+fillCode),
		formatBlock(`codes text[] := ARRAY(`+selectCodes+`);`, `UPDATE coupons SET amount = 1 WHERE code = ANY (codes)`),
		formatBlock(`k text; codes text[] := ARRAY(`+selectCodes+`);`, `FOREACH k IN ARRAY codes`+fillCode),
	})
}

func TestOverwriteRuleNeedsCompletedTransfer(t *testing.T) {
	const (
		clearBalance = `UPDATE accounts SET balance = 0 WHERE id = 1`
		sumBalances  = `FOR r IN SELECT * FROM accounts WHERE id < 3 LOOP total := total + r.balance; UPDATE accounts SET balance = 0 WHERE id = r.id; END LOOP; `
	)
	// The row {id} exists in passed, and not in refused.
	var refused, passed []string
	for _, template := range []string{
		formatScalarBlock(selectBalance + replaceBalance + `; UPDATE events SET amount = b WHERE id = {id}`),
		formatScalarBlock(selectBalance + clearBalance + `; UPDATE accounts SET balance = balance + b WHERE id = {id} + 1`),
		formatScalarBlock(selectBalance + `IF b > 0 THEN UPDATE events SET amount = amount + b WHERE id = {id}; END IF; ` + clearBalance),
		formatScalarBlock(selectBalance + `IF {id} = 2 THEN INSERT INTO corrections VALUES (1, -b); END IF; ` + clearBalance),
		formatScalarBlock(selectBalance + `INSERT INTO corrections SELECT id, -b FROM events WHERE id = {id}; ` + clearBalance),
		formatScalarBlock(selectBalance + `EXECUTE 'UPDATE events SET amount = amount + $1 WHERE id = {id}' USING b; ` + clearBalance),
		formatScalarBlock(selectBalance + `PERFORM add_amount({id}, b); ` + clearBalance),
		`SELECT add_amount({id}, balance) FROM accounts WHERE id = 1; ` + clearBalance,
		formatBlock(`r record; total bigint := 0;`, sumBalances+`UPDATE events SET amount = total WHERE id = {id}`),
		`UPDATE events SET amount = amount + (SELECT balance FROM accounts WHERE id = 1) WHERE id = {id}; ` + clearBalance,
		`CREATE TEMP TABLE saved AS SELECT id, balance FROM accounts; UPDATE events SET amount = (SELECT sum(balance) FROM saved) WHERE id = {id}; ` + clearBalance,
		formatScalarBlock(selectBalance + `MERGE INTO events USING (SELECT) one ON id = {id} WHEN MATCHED THEN UPDATE SET amount = b; ` + clearBalance),
	} {
		refused, passed = append(refused, strings.ReplaceAll(template, "{id}", "9")), append(passed, strings.ReplaceAll(template, "{id}", "2"))
	}
	f := newOverwriteFixture(t)
	f.execute(t, `CREATE FUNCTION add_amount(int, bigint) RETURNS void LANGUAGE sql AS 'UPDATE events SET amount = amount + $2 WHERE id = $1'`)
	formatUpsert := func(code, value string) string {
		return formatScalarBlock(selectBalance + `INSERT INTO coupons VALUES ('` + code + `', b) ON CONFLICT (code) DO UPDATE SET amount = ` + value + `; ` + clearBalance)
	}
	f.verifySources(addDeposit, "accounts.balance",
		append(refused, formatUpsert("fall", `b WHERE b > 0`), formatUpsert("spring", `coalesce(b, 0)`), formatUpsert("spring", `excluded.amount`)),
		append(passed, formatUpsert("fall", `coupons.amount + excluded.amount`), formatUpsert("spring", `coupons.amount + excluded.amount`)))
	const moveAmount = `CREATE TEMP TABLE saved AS TABLE coupons; UPDATE coupons SET amount = 0; UPDATE events SET amount = (SELECT sum(amount) FROM saved) WHERE id = `
	f.verifyCases([]overwriteCase{
		{moveAmount + "2", `UPDATE coupons SET amount = 6`, ""},
		{moveAmount + "9", `UPDATE coupons SET amount = 6`, "coupons.amount"},
		{passed[2], clearBalance, ""},
		{passed[0], addDeposit + `; DELETE FROM events`, "accounts.balance"},
	})
}

func TestOverwriteRuleCoversConstantsBesideNoRows(t *testing.T) {
	// The table {table} has rows in passed, and none in refused.
	var refused, passed []string
	for _, template := range []string{
		`UPDATE accounts SET balance = (SELECT 105 + count(*) FROM {table})`,
		`UPDATE accounts SET balance = 105 - (SELECT count(*) FROM {table})`,
		`UPDATE accounts SET balance = (105 + coalesce((SELECT sum(amount) FROM {table}), 0)) * 2`,
		`UPDATE accounts SET balance = (SELECT concat('105', max(amount))::int FROM {table})`,
		`UPDATE accounts SET balance = format('105%s', (SELECT amount FROM {table} WHERE id = 1))::int`,
		`UPDATE accounts SET balance = (SELECT power(2, count(*)) FROM {table})`,
		`UPDATE accounts SET balance = (SELECT cardinality(ARRAY[1] || array_agg(id)) FROM {table})`,
		`UPDATE accounts SET balance = coalesce((SELECT sum(amount) FROM {table}), 500)`,
		`UPDATE accounts SET balance = coalesce((SELECT max(amount) FROM {table}), (SELECT min(amount) FROM {table}), 500)`,
		`UPDATE accounts SET balance = 105 + coalesce(total, 0) FROM (SELECT) one LEFT JOIN (SELECT sum(amount) total FROM {table}) sums ON true`,
		formatScalarBlock(`SELECT count(*) INTO c FROM {table}; UPDATE accounts SET balance = 105 + c`),
		formatScalarBlock(`SELECT amount INTO c FROM {table} WHERE id = 1; UPDATE accounts SET balance = concat('105', c)::int`),
		formatScalarBlock(`c := coalesce((SELECT amount FROM {table} WHERE id = 1), 500); UPDATE accounts SET balance = c`),
	} {
		refused, passed = append(refused, strings.ReplaceAll(template, "{table}", "corrections")), append(passed, strings.ReplaceAll(template, "{table}", "events"))
	}
	f := newOverwriteFixture(t)
	f.verifySources(addDeposit+`; UPDATE events SET amount = amount + 1; INSERT INTO events VALUES (3, 1, 1)`, "accounts.balance", refused, passed)
	f.verifySources(changeBoth, "accounts.balance", []string{
		`UPDATE accounts SET balance = (SELECT count(*) FROM corrections) + ` + selectAmount,
		`UPDATE accounts SET balance = (SELECT concat(` + selectAmount + `, max(amount))::int * 2 FROM corrections)`,
		formatScalarBlock(`SELECT count(*) INTO c FROM corrections; b := c + ` + selectAmount + `; UPDATE accounts SET balance = b`),
	}, []string{`UPDATE accounts SET balance = points + ` + selectAmount})
	f.verifySources(addDeposit+`; INSERT INTO accounts (id, balance, points, is_dirty) VALUES (9, 50, 0, true)`, "", nil, []string{
		`UPDATE accounts SET balance = (SELECT 105 - count(*) FROM events)`,
		`UPDATE accounts SET balance = points + (SELECT count(*) FROM corrections)`,
		`UPDATE accounts SET balance = (SELECT round(coalesce(sum(amount), 0) * 1.2) FROM corrections)`,
		`UPDATE accounts SET balance = (SELECT count(*) - coalesce(sum(amount), 0) FROM corrections)`,
		`UPDATE accounts SET balance = (SELECT max(amount) + 5 FROM events)`,
		`UPDATE accounts SET balance = concat('1', total)::int FROM (SELECT sum(amount) total FROM events GROUP BY day) sums`,
		`UPDATE accounts SET balance = (SELECT count(*) > 0 FROM corrections)::int`,
	})
}

func TestOverwriteRulePassesDataInHiddenVariables(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `
		CREATE TABLE totals (id int PRIMARY KEY, amount int, event_count int, token text, changed_at timestamptz); INSERT INTO totals VALUES (1);
		CREATE FUNCTION recompute() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE total int; BEGIN
		  SELECT sum(amount) INTO total FROM events; UPDATE totals SET amount = total; RETURN NULL; END $$;
		CREATE TRIGGER recompute AFTER DELETE ON events FOR EACH ROW EXECUTE FUNCTION recompute()`)
	f.verifySources(`INSERT INTO events VALUES (3, 1, 5); UPDATE totals SET amount = random(100, 1e9::int), event_count = random(100, 1e9::int), token = random(), changed_at = now()`, "", nil, []string{
		formatDynamic(`DELETE FROM events WHERE id = 2`),
		formatDynamic(formatScalarBlock(`SELECT count(*) INTO c FROM events; UPDATE totals SET event_count = c`)),
		formatDynamic(formatScalarBlock(`c := 5; UPDATE totals SET amount = amount + c`)),
		formatDynamic(formatBlock(`stamp timestamptz := now();`, `UPDATE totals SET changed_at = stamp`)),
		formatDynamic(`UPDATE totals SET token = md5(random()::text)`),
		formatDynamic(`UPDATE totals SET event_count = abs(amount)`),
	})
}

func TestOverwriteRuleProvesGuardsUnderComputedTableNames(t *testing.T) {
	formatLoop := func(statements string) string {
		return formatBlock(`r record;`, `FOR r IN SELECT * FROM pg_tables WHERE tablename = 'coupons' LOOP `+statements+`; END LOOP`)
	}
	const backfill = `EXECUTE format('UPDATE %I SET amount = 1 WHERE amount IS NULL', r.tablename)`
	f := newOverwriteFixture(t)
	f.verifySources(insertCoupon, "coupons.amount", []string{
		formatLoop(`EXECUTE format('UPDATE %I SET amount = 1', r.tablename)`),
		formatLoop(`EXECUTE format('UPDATE %I SET amount = 1 WHERE amount IS NULL OR true', r.tablename)`),
		formatLoop(`EXECUTE format('UPDATE %I SET amount = 1 WHERE (amount IS NOT NULL) IS NOT UNKNOWN', r.tablename)`),
		formatLoop(`EXECUTE format('UPDATE %I SET amount = 1 WHERE NOT (amount IS NULL) OR amount IS NULL', r.tablename)`),
		formatLoop(`EXECUTE format('UPDATE %I SET amount = 1 WHERE (amount IS NULL) IS NOT UNKNOWN', r.tablename)`),
		formatLoop(`EXECUTE format('UPDATE %I SET amount = CASE WHEN amount IS NOT NULL THEN 1 ELSE 2 END', r.tablename)`),
		formatLoop(`EXECUTE format('UPDATE %I SET amount = CASE WHEN amount IS NULL THEN 1 ELSE 2 END', r.tablename)`),
		formatLoop(`EXECUTE format('UPDATE %I SET amount = 1 FROM events e WHERE e.amount > 0', r.tablename)`),
		formatLoop(`EXECUTE format('UPDATE %I SET amount = 1 WHERE amount > 0 %s', r.tablename, btrim('OR true'))`),
		formatLoop(`EXECUTE format('UPDATE %I SET amount = 1', r.tablename); ` + backfill),
		formatLoop(`UPDATE coupons SET amount = 1; ` + backfill),
		formatLoop(`PERFORM run('UPDATE coupons SET amount = 1'); ` + backfill),
	}, []string{
		formatLoop(backfill),
		formatLoop(`EXECUTE format('UPDATE %I SET amount = 1 WHERE amount IS NULL OR amount IS NOT NULL AND amount < 0', r.tablename)`),
		formatLoop(`EXECUTE format('UPDATE %I SET amount = CASE WHEN amount IS NULL THEN 1 ELSE amount END', r.tablename)`),
		formatLoop(`EXECUTE format('SELECT count(*) FROM %I', r.tablename); ` + backfill),
		formatLoop(`EXECUTE format('UPDATE %I.coupons c SET amount = %L WHERE c.amount IS NULL', r.schemaname, 1)`),
		formatLoop(`EXECUTE 'UPDATE ' || quote_ident(r.tablename) || ' SET amount = coalesce(amount, 0) + $1' USING 1`),
		formatLoop(`EXECUTE format('UPDATE %I SET amount = coalesce(amount, 0) + $1', r.tablename) USING ` + selectAmount),
	})
	f.execute(t, `CREATE RULE reset_amount AS ON UPDATE TO coupons DO ALSO UPDATE events SET amount = 0`)
	f.verifyCases([]overwriteCase{{formatLoop(backfill), insertCoupon + `; UPDATE events SET amount = 70`, "amount"}})
}

func TestOverwriteRuleCountsOperandsOnlyForTheirOutcome(t *testing.T) {
	const (
		thenRaise = ` THEN RAISE 'changed'; END IF; ` + replaceBalance
		merge     = `MERGE INTO accounts USING (SELECT) one ON id = 1 `
	)
	newOverwriteFixture(t).verifySources(addDeposit, "accounts.balance", []string{
		`UPDATE accounts SET balance = CASE WHEN id = 2 AND balance = 100 THEN balance + 1 ELSE 105 END`,
		`UPDATE accounts SET balance = 105 WHERE (id <> 1 AND balance = 100) IS NOT TRUE`,
		`UPDATE accounts a SET balance = 105 FROM (SELECT id, row_number() OVER (ORDER BY balance) n FROM accounts) s WHERE s.id = a.id AND n < 99`,
		`UPDATE accounts a SET balance = coalesce((SELECT balance FROM accounts o WHERE o.id = a.id AND o.status = 'x'), 500)`,
		`UPDATE accounts a SET balance = 105 WHERE NOT EXISTS (SELECT FROM accounts o WHERE o.id = a.id AND o.status = 'x' AND o.balance > 0)`,
		`WITH logged AS (INSERT INTO audit SELECT id FROM accounts WHERE balance < 0) ` + replaceBalance,
		merge + `WHEN MATCHED AND points < 0 AND balance > 0 THEN DO NOTHING WHEN MATCHED THEN UPDATE SET balance = 105`,
		formatScalarBlock(selectBalance + `IF coalesce(false AND b <> 100, false)` + thenRaise),
		formatScalarBlock(selectBalance + `IF true OR (SELECT b) = 100 THEN ` + replaceBalance + `; END IF`),
		formatBlock(`b bigint; is_changed boolean;`, selectBalance+`is_changed := false AND b <> 100; IF is_changed`+thenRaise),
	}, []string{
		`UPDATE accounts SET balance = CASE WHEN status = 'open' AND balance > 0 THEN 0 ELSE balance END`,
		`UPDATE accounts a SET balance = 105 WHERE EXISTS (SELECT FROM accounts o WHERE o.id = a.id AND o.status = 'open' AND o.balance > 0)`,
		`UPDATE accounts a SET balance = 105 WHERE NOT EXISTS (SELECT FROM accounts o WHERE o.id = a.id AND o.balance < 0)`,
		`UPDATE accounts a SET balance = 105 FROM accounts o WHERE o.id = a.id AND o.status = 'open' AND o.balance > 0`,
		`UPDATE accounts SET balance = CASE WHEN id = 2 THEN balance WHEN balance > 0 THEN 0 ELSE 1 END`,
		`UPDATE accounts SET balance = 105 WHERE id = 1 AND balance > 0 OR id = 2 AND balance = 100`,
		`INSERT INTO accounts AS a VALUES (1, 0, 0) ON CONFLICT (id) DO UPDATE SET balance = 105 WHERE a.points > 0 AND a.balance > 0`,
		merge + `WHEN MATCHED AND points > 0 AND balance > 0 THEN UPDATE SET balance = 105`,
		merge + `WHEN MATCHED AND balance < 0 THEN DO NOTHING WHEN MATCHED THEN UPDATE SET balance = 105`,
		formatScalarBlock(selectBalance + `IF b IS NOT NULL AND b < 0` + thenRaise),
		formatScalarBlock(`IF true AND EXISTS (SELECT FROM accounts WHERE id = 1 AND balance > 0) THEN ` + replaceBalance + `; END IF`),
		formatScalarBlock(selectBalance + `CASE WHEN b < 0 THEN RAISE 'overdrawn'; ELSE NULL; END CASE; ` + replaceBalance),
		formatScalarBlock(selectBalance + `CASE b WHEN 0 THEN RAISE 'empty'; ELSE NULL; END CASE; ` + replaceBalance),
		formatRecordUpdate("record", `IF r.balance = 100 OR r.balance > 500 THEN `+replaceBalance+`; END IF`),
	})
}

func TestOverwriteRuleTellsLogsFromTransfers(t *testing.T) {
	const clearBalance = `UPDATE accounts SET balance = 0 WHERE id = 1`
	newOverwriteFixture(t).verifySources(addDeposit, "accounts.balance", []string{
		`UPDATE accounts SET balance = 105, token = 'was ' || balance WHERE id = 1`,
		`UPDATE accounts SET balance = 105, token = trim('was ' || balance) WHERE id = 1`,
		formatScalarBlock(selectBalance + `s := 'was ' || b; UPDATE accounts SET balance = 105, token = s WHERE id = 1`),
		`INSERT INTO corrections SELECT id, -balance FROM accounts WHERE balance < 500; UPDATE accounts SET balance = 0`,
		`UPDATE accounts SET points = balance WHERE balance < 500; UPDATE accounts SET balance = 0`,
		`INSERT INTO coupons SELECT 'spring', -balance FROM accounts WHERE id = 1 ON CONFLICT DO NOTHING; ` + clearBalance,
		`UPDATE accounts SET balance = 105, token = status || balance WHERE id = 1`,
		`UPDATE accounts SET token = concat('was ', balance) WHERE id = 1; ` + replaceBalance,
		formatScalarBlock(selectBalance + `UPDATE accounts SET balance = 105, token = format('was %s', b) WHERE id = 1`),
		formatScalarBlock(selectBalance + `s := 'was ' || b; UPDATE notes SET note = s; ` + replaceBalance),
		formatScalarBlock(selectBalance + `INSERT INTO audit VALUES ('changed by ' || (105 - b)); ` + replaceBalance),
	}, []string{
		`UPDATE accounts SET balance = (balance || '0')::int WHERE id = 1`,
		`INSERT INTO corrections SELECT id, -balance FROM accounts WHERE balance > 0; UPDATE accounts SET balance = 0`,
		`INSERT INTO corrections SELECT id, -balance FROM accounts WHERE balance <> 0; UPDATE accounts SET balance = 0`,
		`INSERT INTO coupons SELECT 'fall', -balance FROM accounts WHERE id = 1 ON CONFLICT DO NOTHING; ` + clearBalance,
		`UPDATE accounts SET balance = 0, points = points + balance WHERE id = 1`,
		`WITH previous AS (SELECT id, balance FROM accounts),
		   cleared AS (UPDATE accounts a SET balance = 0 FROM previous p WHERE p.id = a.id RETURNING a.id, p.balance)
		 INSERT INTO corrections SELECT id, -balance FROM cleared`,
		formatScalarBlock(selectBalance + `SELECT balance INTO c FROM accounts WHERE id = 2; UPDATE accounts SET balance = b + c WHERE id = 2; ` + clearBalance),
	})
}

func TestOverwriteRuleCoversConstantFields(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `
		CREATE TYPE usage_quota AS (used int, maximum int);
		CREATE TABLE profiles (id int PRIMARY KEY, settings jsonb, quota usage_quota, limits int[]); INSERT INTO profiles VALUES (1)`)
	var refused, passed []string
	for _, template := range []string{
		`UPDATE profiles SET quota = ROW(id, {value})`,
		`UPDATE profiles SET limits = ARRAY[id, {value}]`,
		`UPDATE profiles SET settings = jsonb_build_object('id', id, 'limit', {value})`,
		`UPDATE profiles SET settings = (SELECT jsonb_object_agg(e.id, {value}) FROM events e)`,
	} {
		refused, passed = append(refused, strings.ReplaceAll(template, "{value}", "500")), append(passed, strings.ReplaceAll(template, "{value}", "id * 2"))
	}
	f.verifySources(`UPDATE profiles SET settings = to_jsonb(random()), quota.used = random(1, 1e9::int), limits[1] = random(1, 1e9::int)`, "profiles.", refused, passed)
}

func TestOverwriteRuleFollowsDataThroughFunctions(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `
		CREATE TABLE wallets (id serial PRIMARY KEY, balance int, points int);
		CREATE FUNCTION compute_tax(net bigint, event_id int) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT net * amount FROM events WHERE id = event_id';
		CREATE FUNCTION double_value(bigint) RETURNS bigint LANGUAGE sql AS 'SELECT $1 * 2';
		CREATE FUNCTION negate_value(value bigint) RETURNS bigint RETURN -value;
		CREATE FUNCTION sum_events() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE total bigint; BEGIN SELECT sum(amount) INTO total FROM events; RETURN total; END $$;
		CREATE FUNCTION limit_value(value bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN IF value < 105 THEN RETURN 105; END IF; RETURN value; END $$;
		CREATE FUNCTION replace_value(value bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN value := 105; RETURN $1; END $$;
		CREATE FUNCTION select_value(value bigint) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE c bigint := 105; BEGIN IF true THEN RETURN c; END IF; RETURN value * 2; END $$;
		CREATE FUNCTION hide_value(value bigint) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE old bigint := 105; BEGIN IF true THEN RETURN old; END IF; RETURN value; END $$`)
	formatUpdates := func(values ...string) (updates []string) {
		for _, value := range values {
			updates = append(updates, `UPDATE wallets SET balance = `+value)
		}
		return updates
	}
	refused := formatUpdates(`double_value(105)`, `compute_tax(5, 1)`, `limit_value(points)`, `replace_value(points)`, `hide_value(points)`, `select_value(points)`, `coalesce(compute_tax(points, points), 105)`,
		`CASE WHEN id > 0 THEN double_value(105) ELSE double_value(points) END`)
	f.verifySources(`INSERT INTO wallets (balance, points) VALUES (7, 3)`, "wallets.balance",
		append(refused, `UPDATE events SET amount = 105; UPDATE wallets SET balance = sum_events()`),
		formatUpdates(`compute_tax(points, points / points)`, `double_value(points)`, `negate_value(points) + 1`, `sum_events()`))
}
