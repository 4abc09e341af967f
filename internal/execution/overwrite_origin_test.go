package execution_test

// These tests cover the origin of a function's result and of the keys that select the written rows.

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	changeChargeAmount = `UPDATE charges SET amount = amount + 150 WHERE id = 1`
	fromTestedCharges  = ` FROM charges WHERE amount = 100; `
	updateDueCharges   = `UPDATE charges SET amount = 105 WHERE id IN (SELECT due_id FROM due)`
)

func TestOverwriteRuleCoversLeadingOutputAndSkippedLoop(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createCharges)
	const (
		leadingOutput = `(OUT r numeric, x numeric, c text) LANGUAGE `
		plainResult   = `(x numeric, c text) RETURNS numeric LANGUAGE plpgsql AS `
	)
	for _, definition := range []string{
		leadingOutput + `plpgsql AS $$ BEGIN IF c = 'USD' THEN r := 105; ELSE r := x; END IF; END $$`,
		leadingOutput + `plpgsql AS $$ BEGIN IF $3 = 'USD' THEN r := 105; ELSE r := $2 * 2; END IF; END $$`,
		leadingOutput + `sql AS $$ SELECT CASE WHEN $2 = 'USD' THEN 105 ELSE $1 * 2 END $$`,
		plainResult + `$$ BEGIN IF c <> 'USD' THEN LOOP x := x / 2; EXIT WHEN x < 10; END LOOP; RETURN x; END IF; RETURN 105; END $$`,
		plainResult + `$$ DECLARE v numeric := 105; BEGIN IF c <> 'USD' THEN LOOP v := v * 2; EXIT WHEN v > x; END LOOP; END IF; RETURN v; END $$`,
	} {
		f.execute(t, `DROP FUNCTION IF EXISTS get_price; CREATE FUNCTION get_price`+definition)
		comment := ` /* ` + definition + ` */`
		f.verifySources(changeChargeAmount, "charges.amount", []string{`UPDATE charges SET amount = get_price(amount, currency)` + comment}, nil)
		f.verifySources(insertCharge, "", nil, []string{`UPDATE charges SET amount = get_price(amount, lower(currency))` + comment})
	}
}

func TestOverwriteRuleCoversFieldTestInCaseBesideSubscriptWrite(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createCharges)
	const prefix = `UPDATE charges SET settings['z'] = '1' WHERE id = 2; UPDATE charges SET settings = CASE WHEN settings ->> 'plan' = 'trial' THEN `
	f.verifySources(`UPDATE charges SET settings['seats'] = to_jsonb(random()) WHERE id = 1`, "charges.settings",
		[]string{prefix + `'{"plan": "basic"}'::jsonb ELSE '{}' END WHERE id = 1`},
		[]string{prefix + `settings || '{"plan": "basic"}' ELSE settings END WHERE id = 1`})
}

func TestOverwriteRuleCoversUntestedKeysInTemporaryTable(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createCharges)
	const createDue = `CREATE TEMP TABLE due (due_id) AS SELECT `
	for _, update := range []string{
		updateDueCharges,
		formatBlock(``, updateDueCharges),
		`UPDATE charges SET amount = 105 WHERE id = ANY ((SELECT array_agg(due_id) FROM due)::int[])`,
		`UPDATE charges SET amount = 105 WHERE id = ANY (ARRAY(SELECT due_id FROM due))`,
	} {
		for _, prefix := range []string{
			createDue + `id` + fromTestedCharges + `INSERT INTO due VALUES (1); `,
			createDue + `id - 1` + fromTestedCharges,
			createDue + `due_id FROM (SELECT id - 1 AS due_id FROM charges WHERE amount = 100) s; `,
			createDue + `coalesce(parent_id, id)` + fromTestedCharges,
			`CREATE TEMP TABLE due (due_id int); INSERT INTO due SELECT id - 1` + fromTestedCharges,
		} {
			f.execute(t, `DELETE FROM charges WHERE id > 2; UPDATE charges SET amount = 100`)
			f.verifySources(changeChargeAmount, "charges.amount", []string{prefix + update}, nil)
		}
		f.verifySources(insertCharge, "", nil, []string{
			createDue + `id FROM charges WHERE amount = 7; INSERT INTO due SELECT id` + fromTestedCharges + update,
			createDue + `max(id)` + fromTestedCharges + update,
			createDue + `id::numeric` + fromTestedCharges + update,
		})
	}
}

func TestOverwriteRuleFollowsAllBranchesOfSimpleCase(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createCharges)
	formatCase := func(clauses string) string {
		return formatBlock(`r record; v numeric;`, `FOR r IN SELECT * FROM charges ORDER BY id LOOP CASE r.currency WHEN 'EUR' THEN v := r.amount; `+
			clauses+`; END CASE; UPDATE charges SET amount = v WHERE id = r.id; END LOOP`)
	}
	f.verifySources(insertCharge, "", nil, []string{formatCase(`ELSE v := r.amount * 100`), formatCase(`WHEN 'USD' THEN v := r.amount * 100`)})
	f.verifySources(changeChargeAmount, "charges.amount", []string{
		formatCase(`ELSE v := 105`),
		formatCase(`WHEN 'USD' THEN NULL; ELSE v := r.amount`),
		formatCase(`ELSE IF r.id > 1 THEN v := r.amount; END IF`),
	}, nil)
}

func TestOverwriteRuleCoversUntestedKeysInArrayVariable(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createCharges)
	formatSources := func(key string) []string {
		const update = `UPDATE charges SET amount = 105 WHERE id = ANY (ids)`
		assignment := `ids := ARRAY(SELECT ` + key + ` FROM charges WHERE amount = 100); `
		return []string{
			formatBlock(`ids int[];`, assignment+update),
			formatBlock(`ids int[];`, assignment+`IF cardinality(ids) > 0 THEN `+update+`; END IF`),
			formatBlock(`ids int[];`, assignment+`FOR i IN 1..cardinality(ids) LOOP UPDATE charges SET amount = 105 WHERE id = ids[i]; END LOOP`),
			formatBlock(`ids int[];`, `SELECT ARRAY(SELECT `+key+` FROM charges WHERE amount = 100)::int[] INTO ids; `+update),
		}
	}
	for _, source := range append(formatSources(`parent_id`), formatSources(`id - 1`)[0]) {
		f.verifySources(changeChargeAmount, "charges.amount", []string{source}, nil)
		f.execute(t, `UPDATE charges SET amount = 100`)
	}
	f.verifySources(insertCharge, "", nil, formatSources(`id`))
}

func TestOverwriteRuleCoversEarlierUntestedKeyInTemporaryTable(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createCharges)
	const (
		createDue = `CREATE TEMP TABLE due AS SELECT id AS due_id FROM charges `
		suffix    = `; INSERT INTO due SELECT id` + fromTestedCharges + updateDueCharges
	)
	for _, prefix := range []string{
		`CREATE TEMP TABLE due AS SELECT 1 AS due_id`,
		`CREATE TEMP TABLE due (due_id int); INSERT INTO due VALUES (1)`,
		createDue + `WHERE currency = 'USD'; DELETE FROM due WHERE due_id = 2`,
	} {
		f.verifySources(changeChargeAmount, "charges.amount", []string{prefix + suffix}, nil)
		f.execute(t, `UPDATE charges SET amount = 100`)
	}
	for _, clause := range []string{`WITH NO DATA`, `LIMIT 0`, `WHERE false`, `WHERE 1 = 0`, `; DELETE FROM due`, `; TRUNCATE due`} {
		f.verifySources(insertCharge, "", nil, []string{createDue + clause + suffix})
	}
	f.verifySources(insertCharge, "", nil, []string{`CREATE TEMP TABLE due (due_id int)` + suffix})
}

func TestOverwriteRuleRefusesUnprovenUpdatesOfNewRow(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createCharges+`; ALTER TABLE charges ADD tags text[] DEFAULT '{a,b}';
		CREATE TABLE imports AS SELECT id, status FROM charges;
		CREATE FUNCTION try_upper(x text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN upper(x); EXCEPTION WHEN others THEN RETURN NULL; END $$`)
	for name, source := range map[string]string{
		"a subscript write beside a guarded replacement": `UPDATE charges SET settings = '{}' WHERE settings IS NULL;
			UPDATE charges SET settings['plan'] = '"basic"' WHERE settings ->> 'plan' = 'trial'`,
		"the old value as the fallback of a call": `UPDATE charges SET status = coalesce(try_upper(status), status)`,
		"a join to a table without a key": `CREATE TEMP TABLE due AS SELECT id FROM imports WHERE status = 'pending';
			UPDATE imports SET status = 'paid' WHERE id IN (SELECT id FROM due)`,
		"a filtered array with a fallback": `UPDATE charges SET tags = coalesce((SELECT array_agg(t) FROM unnest(tags) t WHERE t <> 'b'), '{}')
			WHERE 'b' = ANY (tags)`,
	} {
		t.Run(name, func(t *testing.T) {
			require.Nil(t, f.findOverwrite(t, source, addDeposit, 0))
			refusal := f.findOverwrite(t, source, insertCharge+`; INSERT INTO imports SELECT max(id) + 1, 'pending' FROM imports`, 0)
			require.NotNil(t, refusal, "the bug is fixed: move this case to a regular test")
			t.Skip("expected failure: the overwrite rule refuses " + name)
		})
	}
}

func TestOverwriteRuleAcceptsRoundedOutputParameter(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createCharges+`;
		CREATE FUNCTION double_amount(x numeric, OUT r numeric) LANGUAGE plpgsql AS $$ BEGIN r := x * 2; RETURN; END $$;
		CREATE FUNCTION convert_amount(x numeric, c text, OUT r numeric) LANGUAGE plpgsql AS $$
		  BEGIN IF c = 'USD' THEN r := x * 100; ELSE r := x; END IF; END $$`)
	f.verifySources(insertCharge, "", nil, []string{
		`UPDATE charges SET amount = round(double_amount(amount), 2)`,
		`UPDATE charges SET amount = round(convert_amount(amount, currency), 2)`,
	})
}

func TestOverwriteRuleCoversNullAfterSkippedAssignment(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createCharges)
	const (
		update   = `UPDATE charges SET amount = v WHERE id = r.id`
		ifDollar = `IF r.currency = 'USD' THEN v := r.amount * 2; `
	)
	formatLoop := func(statements string) string {
		return formatBlock(`r record; s record; v numeric;`, `FOR r IN SELECT * FROM charges ORDER BY id LOOP `+statements+`; END LOOP`)
	}
	f.verifySources(changeChargeAmount, "charges.amount", []string{
		formatLoop(`CASE r.currency WHEN 'EUR' THEN v := r.amount; ELSE NULL; END CASE; ` + update),
		formatLoop(`IF r.currency = 'EUR' THEN v := r.amount; END IF; ` + update),
		formatLoop(`IF r.currency = 'EUR' THEN SELECT * INTO s FROM charges WHERE id = r.id; v := s.amount; END IF; ` +
			`UPDATE charges SET amount = v * 2 WHERE id = r.id`),
	}, nil)
	for _, customerWrite := range []string{changeChargeAmount, insertCharge} {
		f.verifySources(customerWrite, "", nil, []string{
			formatLoop(`v := r.amount * 2; ` + update),
			formatLoop(ifDollar + update + `; END IF`),
			formatLoop(ifDollar + `ELSE CONTINUE; END IF; ` + update),
			formatLoop(ifDollar + `END IF; IF r.currency = 'USD' THEN ` + update + `; END IF`),
			formatLoop(ifDollar + `END IF; IF v IS NOT NULL THEN ` + update + `; END IF`),
			formatLoop(ifDollar + `END IF; UPDATE charges SET amount = coalesce(v, amount) WHERE id = r.id`),
		})
	}
}
