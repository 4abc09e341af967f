package execution_test

// These tests cover reads that apply to only some of a write's rows, branches or fields.

import (
	"strings"
	"testing"
)

func TestOverwriteRuleNeedsKeyJoinWithTestedRows(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `CREATE TABLE tenants (id int PRIMARY KEY, parent_id int, region int, code text UNIQUE, status text);
		INSERT INTO tenants VALUES (1, 2, 7, 'a', 'frozen'), (2, 1, 7, 'b', 'open');
		CREATE TABLE visits (id serial, day int DEFAULT 1, status text, PRIMARY KEY (id, day)); INSERT INTO visits (status) VALUES ('open')`)
	const (
		changeStatus = `UPDATE tenants SET status = random() WHERE id = 2; UPDATE visits SET status = random()`
		selectRows   = `SELECT id, parent_id, region, code FROM tenants WHERE status {operator} 'frozen'`
		createTable  = `CREATE TEMP TABLE f AS ` + selectRows + `; `
		setStatus    = `UPDATE tenants t SET status = 'frozen' `
	)
	formatSources := func(operator string, templates ...string) (sources []string) {
		for _, template := range templates {
			sources = append(sources, strings.ReplaceAll(template, "{operator}", operator))
		}
		return sources
	}
	formatJoins := func(operator, target, source string) (sources []string) {
		for _, template := range []string{
			createTable + setStatus + `FROM f WHERE t.{target} = f.{source}`,
			createTable + setStatus + `WHERE {target} IN (SELECT {source} FROM f)`,
			createTable + setStatus + `WHERE {target} = ANY (ARRAY(SELECT {source} FROM f))`,
			createTable + setStatus + `WHERE EXISTS (SELECT FROM f WHERE f.{source} = t.{target})`,
			createTable + setStatus + `WHERE id IN (SELECT o.id FROM tenants o JOIN f ON o.{target} = f.{source})`,
			createTable + `MERGE INTO tenants t USING f ON t.{target} = f.{source} WHEN MATCHED THEN UPDATE SET status = 'frozen'`,
			createTable + formatBlock(``, setStatus+`FROM f WHERE t.{target} = f.{source}`),
			createTable + formatBlock(`r record;`, `FOR r IN TABLE f LOOP `+setStatus+`WHERE {target} = r.{source}; END LOOP`),
			`CREATE TEMP TABLE f (id int, parent_id int, region int, code text); INSERT INTO f ` + selectRows + `; ` + setStatus + `FROM f WHERE t.{target} = f.{source}`,
		} {
			sources = append(sources, strings.NewReplacer("{target}", target, "{source}", source).Replace(template))
		}
		return formatSources(operator, sources...)
	}
	f.verifySources(changeStatus, "tenants.status", formatJoins("=", "parent_id", "id"), formatJoins("<>", "id", "id"))
	f.verifySources(changeStatus, "tenants.status", formatJoins("=", "id", "parent_id"), formatJoins("<>", "code", "code"))
	f.verifySources(changeStatus, "tenants.status", formatJoins("=", "region", "region"), nil)
	f.verifySources(changeStatus, "tenants.status", formatSources("=",
		createTable+setStatus+`FROM f WHERE t.id = f.id OR t.parent_id = f.id`,
		createTable+setStatus+`FROM f WHERE t.id > f.id`,
		createTable+setStatus+`FROM f WHERE t.id = f.id + 1`,
		createTable+setStatus+`WHERE id = 2 AND EXISTS (TABLE f)`,
		formatBlock(`r record;`, `FOR r IN TABLE tenants LOOP IF r.status = 'frozen' THEN `+setStatus+`WHERE parent_id = r.id; END IF; END LOOP`),
	), append(formatSources("=",
		createTable+setStatus+`WHERE id NOT IN (SELECT id FROM f)`,
		createTable+setStatus+`WHERE NOT EXISTS (SELECT FROM f WHERE f.id = t.id)`,
		createTable+setStatus+`FROM f WHERE t.parent_id = f.id AND t.status <> 'closed'`,
		createTable+`UPDATE tenants t SET status = status || 'x' FROM f WHERE t.parent_id = f.id`,
	), formatSources("<>",
		createTable+setStatus+`WHERE (id, region) IN (SELECT id, region FROM f)`,
		createTable+setStatus+`FROM f WHERE (t.id, t.region) = (f.id::bigint, f.region)`,
		createTable+setStatus+`WHERE id IN (SELECT o.id FROM tenants o JOIN f USING (id))`,
		createTable+formatBlock(`ids int[];`, `SELECT array_agg(id) INTO ids FROM f; `+setStatus+`WHERE id = ANY (ids)`),
		createTable+formatBlock(``, `WITH batch AS (DELETE FROM f RETURNING id) `+setStatus+`FROM batch WHERE t.id = batch.id`),
		`CREATE TEMP TABLE f AS SELECT ctid AS tuple_id FROM tenants WHERE status <> 'frozen'; `+setStatus+`WHERE ctid IN (TABLE f)`,
		createTable+`INSERT INTO tenants (id) SELECT id FROM f ON CONFLICT (id) DO UPDATE SET status = 'frozen'`,
		`CREATE TEMP TABLE f AS SELECT id FROM visits WHERE status <> 'frozen'; UPDATE visits SET status = 'frozen' WHERE id IN (TABLE f)`,
		`CREATE TEMP TABLE f AS SELECT FROM tenants WHERE id = 2 AND status <> 'frozen'; `+setStatus+`WHERE id = 2 AND EXISTS (TABLE f)`,
	)...))
}

func TestOverwriteRuleCoversOptionalArguments(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `CREATE PROCEDURE edit_account(p_balance bigint DEFAULT NULL) LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
		  SELECT * INTO r FROM accounts WHERE id = 1; IF p_balance IS NULL THEN p_balance := r.balance; END IF;
		  UPDATE accounts SET balance = p_balance WHERE id = 1; END $$;
		CREATE PROCEDURE adjust_account(p_amount bigint, is_relative boolean) LANGUAGE plpgsql AS $$ DECLARE b bigint; BEGIN
		  `+selectBalance+` IF is_relative THEN p_amount := b + p_amount; END IF; UPDATE accounts SET balance = p_amount WHERE id = 1; END $$;
		CREATE PROCEDURE raise_balance(p_balance bigint) LANGUAGE plpgsql AS $$ DECLARE b bigint; BEGIN
		  `+selectBalance+` IF p_balance < b THEN p_balance := b; END IF; UPDATE accounts SET balance = p_balance WHERE id = 1; END $$`)
	f.verifySources(changeBoth, "accounts.balance", []string{
		`CALL edit_account(105)`,
		`CALL edit_account(p_balance => 105)`,
		`CALL adjust_account(105, false)`,
		formatScalarBlock(`c := ` + selectAmount + `; CALL edit_account(c)`),
		formatScalarBlock(selectBalance + `IF random() > 1 THEN c := b; END IF; UPDATE accounts SET balance = coalesce(c, 105) WHERE id = 1`),
	}, []string{
		`CALL edit_account()`,
		`CALL edit_account(NULL)`,
		`CALL adjust_account(5, true)`,
		`CALL raise_balance(5000)`,
		formatScalarBlock(selectBalance + `IF random() < 1 THEN c := b + 5; END IF; UPDATE accounts SET balance = coalesce(c, 105) WHERE id = 1`),
		formatScalarBlock(selectBalance + `IF random() < 1 THEN c := 105 - b; END IF; INSERT INTO corrections VALUES (1, c); ` + replaceBalance),
	})
}

func TestOverwriteRuleNeedsArgumentInEachResult(t *testing.T) {
	f := newOverwriteFixture(t)
	const caseExpression = `CASE WHEN is_kept THEN amount + 1 ELSE 105 END`
	formatBody := func(statements string) string {
		return `LANGUAGE plpgsql AS $$ DECLARE v bigint := 105; BEGIN ` + statements + `; END $$`
	}
	createFunction := func(body string) {
		f.execute(t, `CREATE OR REPLACE FUNCTION pick(amount bigint, is_kept boolean) RETURNS bigint `+body)
	}
	const (
		setConstant  = `UPDATE accounts SET balance = pick(balance, status = 'x') WHERE id = 1`
		keepOldValue = `UPDATE coupons SET amount = pick(amount, code <> 'x')`
	)
	for _, body := range []string{
		`LANGUAGE sql AS 'SELECT CASE WHEN $2 THEN $1 ELSE 105 END'`,
		`RETURN ` + caseExpression,
		formatBody(`RETURN ` + caseExpression),
		formatBody(`IF is_kept THEN RETURN amount + 1; END IF; RETURN 105`),
		formatBody(`IF is_kept THEN v := amount + 1; END IF; RETURN v`),
		formatBody(`IF is_kept AND amount IS DISTINCT FROM 0 THEN RETURN amount + 1; END IF; RETURN 105`),
		formatBody(`IF NOT is_kept THEN amount := 105; END IF; RETURN amount`),
		`LANGUAGE sql IMMUTABLE AS 'SELECT ` + caseExpression + `'`,
	} {
		createFunction(body)
		f.verifySources(addDeposit, "accounts.balance", []string{setConstant + ` /* ` + body + ` */`}, nil)
		f.verifySources(`UPDATE coupons SET amount = 90; `+insertCoupon, "", nil, []string{keepOldValue + ` /* ` + body + ` */`})
	}
	f.execute(t, `CREATE FUNCTION is_due(amount bigint, status text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
		IF status <> 'open' THEN RETURN false; END IF; RETURN amount > 0; END $$`)
	f.verifySources(addDeposit, "accounts.balance", []string{
		`UPDATE accounts SET balance = pick(is_kept => false, amount => balance) + 1 WHERE id = 1`,
		`UPDATE accounts a SET balance = s.n FROM (SELECT id, pick(balance, false) AS n FROM accounts) s WHERE s.id = a.id`,
		formatScalarBlock(selectBalance + `UPDATE accounts SET balance = pick(b, false) WHERE id = 1`),
		formatScalarBlock(selectBalance + `c := pick(b, false); UPDATE accounts SET balance = c WHERE id = 1`),
	}, []string{
		setConstant + ` AND balance > 0`,
		replaceBalance + ` AND is_due(balance, status)`,
		`UPDATE accounts SET balance = pick(balance, true) * 2`,
		formatScalarBlock(selectBalance + `c := pick(b, true); UPDATE accounts SET balance = c WHERE id = 1`),
	})
	for _, body := range []string{
		`RETURN CASE WHEN amount > 50 THEN 105 ELSE amount + 1 END`,
		`LANGUAGE sql AS 'SELECT 105 FROM events WHERE id = 1 AND $1 > 0'`,
		formatBody(`IF amount < 0 THEN RAISE 'overdrawn'; END IF; RETURN 105`),
		formatBody(`IF is_kept THEN RETURN amount; ELSIF amount > 0 THEN RETURN 105; END IF; RETURN 0`),
		formatBody(`IF amount < 0 THEN v := 0; END IF; RETURN v`),
		formatBody(`CASE amount WHEN 0 THEN RETURN 0; ELSE RETURN 105; END CASE`),
		formatBody(`PERFORM FROM events WHERE id < $1; IF found THEN RETURN 105; END IF; RETURN 0`),
		formatBody(`IF is_kept THEN RAISE 'unsupported'; END IF; EXECUTE 'SELECT least($1, 7)' INTO v USING amount; RETURN v`),
		formatBody(`IF is_kept THEN v := amount + 1; ELSE v := least(amount, 7); END IF; RETURN v`),
	} {
		createFunction(body)
		f.verifySources(`UPDATE coupons SET amount = 90; `+insertCoupon, "", nil, []string{`UPDATE coupons SET amount = pick(amount, false) /* ` + body + ` */`})
	}
}

func TestOverwriteRuleNeedsTestOfWholeDocument(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createProfiles+`; UPDATE profiles SET settings = '{"plan": "trial"}', tags = '{x,y}'`)
	const (
		changeOtherFields = `UPDATE profiles SET settings['theme'] = to_jsonb(random()), tags[2] = random(), tier = random()`
		setDocument       = `UPDATE profiles SET settings = '{"plan": "basic"}' WHERE `
		setField          = `UPDATE profiles SET settings['plan'] = '"basic"' WHERE `
		testField         = `settings ->> 'plan' = 'trial'`
	)
	formatGuards := func(update string) []string {
		return []string{
			update + testField,
			`CREATE TEMP TABLE due AS SELECT id FROM profiles WHERE ` + testField + `; ` + update + `id IN (TABLE due)`,
			formatBlock(`r record;`, `FOR r IN TABLE profiles LOOP IF r.`+testField+` THEN `+update+`id = r.id; END IF; END LOOP`),
			formatBlock(`d jsonb;`, `SELECT settings INTO d FROM profiles WHERE id = 1; ASSERT d ->> 'plan' = 'trial'; `+update+`id = 1`),
			formatBlock(``, `EXECUTE format($sql$`+strings.Replace(update, "profiles", "%I", 1)+testField+`$sql$, btrim('profiles'))`),
		}
	}
	f.verifySources(changeOtherFields, "profiles.", append(formatGuards(setDocument),
		setDocument+`settings @> '{"plan": "trial"}'`,
		setDocument+`'{"plan": "trial"}' <@ settings`,
		setDocument+`settings ? 'plan'`,
		setDocument+`settings['plan'] = '"trial"'`,
		setDocument+`settings -> 'limits' ->> 'seats' IS NULL`,
		setDocument+`coalesce(settings, '{}')::json #>> '{plan}' IN ('trial', 'free')`,
		setDocument+`jsonb_extract_path_text(settings, 'plan') = 'trial'`,
		setDocument+`JSON_VALUE(settings, '$.plan') = 'trial'`,
		`UPDATE profiles SET settings = CASE WHEN `+testField+` THEN '{"plan": "basic"}' ELSE settings END`,
		`UPDATE profiles SET tags = '{z}' WHERE tags[1] = 'x'`,
		`INSERT INTO profiles AS p (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET settings = '{}' WHERE p.`+testField,
	), append(formatGuards(setField),
		setDocument+`settings <> '{}'`,
		`UPDATE profiles SET settings = settings || '{"plan": "basic"}' WHERE `+testField,
		`UPDATE profiles SET settings = jsonb_set(settings, '{plan}', '"basic"') WHERE `+testField,
		`UPDATE profiles SET settings = CASE WHEN `+testField+` THEN settings - 'plan' ELSE '{}' END`,
		`UPDATE profiles SET tags[1] = 'z' WHERE tags[1] = 'x'`,
		`UPDATE profiles SET tier = 'basic' WHERE NOT settings ? tier`,
		`UPDATE profiles SET tier = 'basic' WHERE settings[tier] IS NULL`,
	))
}
