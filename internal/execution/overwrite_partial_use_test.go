package execution_test

// In these tests, only some paths use the old value, or only a part of it.

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/pgtest"
)

const (
	// createLanguage defines a language whose bodies the analysis does not parse.
	createLanguage   = `CREATE TRUSTED LANGUAGE other_language HANDLER plpgsql_call_handler`
	hasConstantSQL   = `SELECT balance = 105 FROM accounts WHERE id = 1`
	returnBranches   = `IF is_kept THEN RETURN amount + 1; END IF; RETURN 105;`
	createPickPrefix = `DROP FUNCTION IF EXISTS pick; CREATE FUNCTION pick(amount bigint, is_kept boolean`
)

// requireReplacement executes source, and requires that it changes the result of isReplacedSQL to true.
func (f *overwriteFixture) requireReplacement(t *testing.T, source, isReplacedSQL string) {
	require.False(t, pgtest.QueryValue[bool](t, f.customer, isReplacedSQL))
	f.execute(t, source+`; DISCARD TEMP`)
	require.True(t, pgtest.QueryValue[bool](t, f.customer, isReplacedSQL))
}

func (f *overwriteFixture) requireRefusedOverwrite(t *testing.T, source, customerWrite, isReplacedSQL string) {
	require.NotNil(t, f.findOverwrite(t, source, customerWrite, 0))
	f.requireReplacement(t, source, isReplacedSQL)
}

func (f *overwriteFixture) skipMissedOverwrite(t *testing.T, source, customerWrite, isReplacedSQL string) {
	require.Nil(t, f.findOverwrite(t, source, customerWrite, 0), "the bug is fixed: move this case to a regular test")
	f.requireReplacement(t, source, isReplacedSQL)
	t.Skip("expected failure: the overwrite rule passes a constant that replaces the customer's value")
}

func TestOverwriteRuleCoversConstantResultOfEachBody(t *testing.T) {
	f := newOverwriteFixture(t)
	for name, definition := range map[string]string{
		"a loop":             `) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN FOR i IN 1..2 LOOP NULL; END LOOP; ` + returnBranches + ` END'`,
		"a handler":          `) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN ` + returnBranches + ` EXCEPTION WHEN division_by_zero THEN RETURN amount; END'`,
		"an OUT parameter":   `, OUT result bigint) LANGUAGE plpgsql AS 'BEGIN result := 105; IF is_kept THEN result := amount + 1; END IF; END'`,
		"an early RETURN":    `, OUT result bigint) LANGUAGE plpgsql AS 'BEGIN IF NOT is_kept THEN result := 105; RETURN; END IF; result := amount + 1; END'`,
		"a constant handler": `) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN amount + 1 / is_kept::int; EXCEPTION WHEN OTHERS THEN RETURN 105; END'`,
	} {
		t.Run(name, func(t *testing.T) {
			f.execute(t, createPickPrefix+definition)
			require.Nil(t, f.findOverwrite(t, `UPDATE coupons SET amount = pick(amount, code <> 'x')`, `UPDATE coupons SET amount = 90; `+insertCoupon, 0))
			f.requireRefusedOverwrite(t, `UPDATE accounts SET balance = pick(balance, status = 'x') WHERE id = 1`, addDeposit, hasConstantSQL)
		})
	}
}

func TestOverwriteRuleCoversUnassignedVariable(t *testing.T) {
	f := newOverwriteFixture(t)
	for name, branches := range map[string]string{
		"nested branches":  `IF random() < 1 THEN IF random() > 1 THEN c := b; END IF; END IF`,
		"several branches": `IF random() > 1 THEN c := b; ELSIF random() > 1 THEN c := b + 1; END IF`,
	} {
		t.Run(name, func(t *testing.T) {
			source := formatScalarBlock(selectBalance + branches + `; UPDATE accounts SET balance = coalesce(c, 105) WHERE id = 1`)
			f.requireRefusedOverwrite(t, source, addDeposit, hasConstantSQL)
		})
	}
}

func TestOverwriteRuleCoversDocumentAfterFieldTest(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createProfiles)
	const setDocument = `UPDATE profiles p SET settings = '{"plan": "basic"}' `
	for name, source := range map[string]string{
		"a field in a variable": formatScalarBlock(`SELECT settings ->> 'plan' INTO s FROM profiles WHERE id = 1;
			IF s = 'trial' THEN ` + setDocument + `WHERE id = 1; END IF`),
		"a field in a subquery": setDocument + `FROM (SELECT id, settings ->> 'plan' AS plan FROM profiles) s WHERE s.id = p.id AND s.plan = 'trial'`,
		"an assigned subscript": `UPDATE profiles SET settings['seats'] = '1' WHERE id = 2; ` + setDocument + `WHERE settings ->> 'plan' = 'trial'`,
	} {
		t.Run(name, func(t *testing.T) {
			f.execute(t, `UPDATE profiles SET settings = '{"plan": "trial"}'`)
			f.requireRefusedOverwrite(t, source, `UPDATE profiles SET settings['theme'] = '"dark"'`, `SELECT NOT settings ? 'theme' FROM profiles`)
		})
	}
}

func TestOverwriteRuleCoversJoinWithoutKey(t *testing.T) {
	f := newOverwriteFixture(t)
	const (
		createTable = `CREATE TEMP TABLE f AS SELECT region, parent_id AS target_id FROM tenants WHERE status = 'frozen'; `
		setStatus   = `UPDATE tenants t SET status = 'frozen' FROM f WHERE `
	)
	for name, test := range map[string]struct{ constraint, source string }{
		"no unique index":  {``, setStatus + `t.region = f.region`},
		"a renamed column": {`PRIMARY KEY`, formatBlock(``, setStatus+`t.id = f.target_id`)},
	} {
		t.Run(name, func(t *testing.T) {
			f.execute(t, `DROP TABLE IF EXISTS tenants; CREATE TABLE tenants (id int `+test.constraint+`, parent_id int, region int, status text);
				INSERT INTO tenants VALUES (1, 2, 7, 'frozen'), (2, 1, 7, 'open')`)
			f.requireRefusedOverwrite(t, createTable+test.source, `UPDATE tenants SET status = 'closed' WHERE id = 2`, `SELECT status = 'frozen' FROM tenants WHERE id = 2`)
		})
	}
}

func TestOverwriteRuleMissesConstantResultOfUnfollowedBody(t *testing.T) {
	f := newOverwriteFixture(t)
	f.database.Exec(t, createLanguage)
	for name, test := range map[string]struct{ definition, field string }{
		"another language": {definition: `) RETURNS bigint LANGUAGE other_language IMMUTABLE AS 'BEGIN ` + returnBranches + ` END'`},
		"ALIAS":            {definition: `) RETURNS bigint LANGUAGE plpgsql AS 'DECLARE a ALIAS FOR $1; BEGIN ` + returnBranches + ` END'`},
		"EXECUTE INTO":     {definition: `) RETURNS bigint LANGUAGE plpgsql AS 'DECLARE v int; BEGIN EXECUTE ''SELECT 105'' INTO v; RETURN v; END'`},
		"an earlier iteration": {definition: `) RETURNS bigint LANGUAGE plpgsql AS
			'BEGIN LOOP IF is_kept THEN RETURN amount; END IF; amount := 105; is_kept := true; END LOOP; END'`},
		"two OUT parameters": {`, OUT result bigint, OUT note text) LANGUAGE plpgsql AS 'BEGIN result := 105; note := amount; END'`, `.result`},
	} {
		t.Run(name, func(t *testing.T) {
			f.execute(t, createPickPrefix+test.definition)
			f.skipMissedOverwrite(t, `UPDATE accounts SET balance = (pick(balance, status = 'x'))`+test.field+` WHERE id = 1`, addDeposit, hasConstantSQL)
		})
	}
}

func TestOverwriteRuleMissesVariableOfALoopWithoutIterations(t *testing.T) {
	source := formatScalarBlock(selectBalance + `FOR i IN 1..0 LOOP c := b; END LOOP; UPDATE accounts SET balance = coalesce(c, 105) WHERE id = 1`)
	newOverwriteFixture(t).skipMissedOverwrite(t, source, addDeposit, hasConstantSQL)
}

func TestOverwriteRuleCoversJoinByComputedColumn(t *testing.T) {
	source := `CREATE TEMP TABLE f AS SELECT id - 1 AS target_id FROM accounts WHERE balance < 1000; ` +
		formatBlock(``, `UPDATE accounts SET balance = 105 FROM f WHERE id = f.target_id`)
	newOverwriteFixture(t).requireRefusedOverwrite(t, source, addDeposit, hasConstantSQL)
}

func TestOverwriteRulePassesOldValueOnAllPaths(t *testing.T) {
	f := newOverwriteFixture(t)
	const customerWrite = `UPDATE coupons SET amount = 90; ` + insertCoupon
	for _, definition := range []string{
		`) RETURNS bigint LANGUAGE plpgsql AS 'DECLARE v int := 0; BEGIN FOR i IN 1..least(amount, 3) LOOP v := v + i; END LOOP; RETURN v; END'`,
		`) RETURNS bigint LANGUAGE plpgsql AS 'DECLARE v int := 1; BEGIN WHILE v < amount LOOP v := v * 1000; END LOOP; RETURN v; END'`,
		`) RETURNS bigint LANGUAGE plpgsql AS 'DECLARE v int := 1; BEGIN LOOP v := v * 1000; EXIT WHEN v > coalesce(amount, 0); END LOOP; RETURN v; END'`,
		`) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN FOR i IN 1..2 LOOP IF amount < -i THEN RETURN i; END IF; END LOOP; RETURN 0; END'`,
		`) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN FOR i IN 1..2 LOOP amount := amount * 2; END LOOP; RETURN amount; END'`,
		`, OUT result bigint) LANGUAGE plpgsql AS 'BEGIN IF amount > 0 THEN result := 7; ELSE result := 0; END IF; END'`,
		`, OUT result bigint) LANGUAGE plpgsql AS 'BEGIN result := 7; IF amount > 0 THEN RETURN; END IF; result := 0; END'`,
	} {
		f.execute(t, createPickPrefix+definition)
		f.verifySources(customerWrite, "", nil, []string{`UPDATE coupons SET amount = pick(amount, false) /* ` + definition + ` */`})
	}
	f.execute(t, `ALTER TABLE coupons ADD PRIMARY KEY (code)`)
	for _, branches := range []string{
		`IF random() > 1 THEN c := r.amount; ELSIF random() > 1 THEN c := r.amount + 1; ELSE c := r.amount + 2; END IF`,
		`IF random() > 1 THEN c := r.amount; ELSIF random() < 1 THEN c := r.amount + 1; ELSE RAISE 'unknown'; END IF`,
		`IF random() < 1 THEN IF random() > 1 THEN c := r.amount; ELSE c := r.amount + 1; END IF; ELSE c := r.amount + 2; END IF`,
		`CASE r.code WHEN 'x' THEN c := r.amount; ELSE c := r.amount + 1; END CASE`,
		`CASE WHEN r.code = 'x' THEN c := r.amount; WHEN r.code <> 'x' THEN c := r.amount + 1; END CASE`,
		`BEGIN c := r.amount * 2; EXCEPTION WHEN numeric_value_out_of_range THEN c := r.amount; END`,
	} {
		source := formatBlock(`r record; c bigint;`, `FOR r IN TABLE coupons LOOP `+branches+`; UPDATE coupons SET amount = c WHERE code = r.code; END LOOP`)
		f.verifySources(customerWrite, "", nil, []string{source})
	}
}

func TestOverwriteRulePassesDocumentFromItsCopiedField(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createProfiles)
	f.verifySources(changeProfiles+`; INSERT INTO profiles SELECT max(id) + 1, 'x', '{"plan": 1}', '{x,y}' FROM profiles`, "", nil, []string{
		`UPDATE profiles p SET settings = s.plan FROM (SELECT id, settings -> 'plan' AS plan FROM profiles) s WHERE s.id = p.id`,
		`UPDATE profiles p SET tags = s.rest FROM (SELECT id, tags[2:] AS rest FROM profiles) s WHERE s.id = p.id`,
		`WITH s AS (SELECT id, settings ->> 'plan' AS plan FROM profiles) UPDATE profiles p SET settings = jsonb_build_object('tier', plan) FROM s WHERE s.id = p.id`,
		formatBlock(`r record;`, `FOR r IN SELECT id, settings -> 'plan' AS plan FROM profiles LOOP UPDATE profiles SET settings = r.plan WHERE id = r.id; END LOOP`),
	})
}

func TestOverwriteRulePassesJoinByRenamedKey(t *testing.T) {
	newOverwriteFixture(t).verifySources(addDeposit, "", nil, []string{
		`CREATE TEMP TABLE f AS SELECT id AS target_id FROM accounts WHERE balance > 0; ` +
			formatBlock(``, `UPDATE accounts SET balance = 105 FROM f WHERE id = f.target_id`),
	})
}

func TestOverwriteRuleRefusesValueFromDocumentWithConstantField(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createProfiles+`; ALTER TABLE profiles ADD seats int4range`)
	const fromTotal = ` FROM (SELECT 1 AS id, sum(amount) AS n FROM events) s`
	for name, test := range map[string]struct{ assignment, controlAssignment string }{
		"a removed field": {`settings = to_jsonb(s) - 'id'`, `settings = jsonb_build_object('n', n)`},
		"text":            {`seats = format('[%s, 100]', n % 97)::int4range`, `seats = int4range(n::int % 97, 100, '[]')`},
	} {
		t.Run(name, func(t *testing.T) {
			const customerWrite = changeProfiles + `, seats = int4range(0, coalesce(upper(seats), 0) + 1); UPDATE events SET amount = amount + 900 WHERE id = 1`
			require.Nil(t, f.findOverwrite(t, `UPDATE profiles SET `+test.controlAssignment+fromTotal, customerWrite, 0))
			require.NotNil(t, f.findOverwrite(t, `UPDATE profiles SET `+test.assignment+fromTotal, customerWrite, 0))
			t.Skip("expected failure: the overwrite rule refuses a value that is computed from other rows")
		})
	}
}

func TestOverwriteRuleRefusesComputedValueInAnotherLanguage(t *testing.T) {
	f := newOverwriteFixture(t)
	f.database.Exec(t, createLanguage)
	const (
		createFunction = `CREATE OR REPLACE FUNCTION set_balance(amount bigint) RETURNS void
			AS 'BEGIN UPDATE accounts SET balance = amount WHERE id = 1; END' LANGUAGE `
		source = `SELECT set_balance(balance * 2) FROM accounts WHERE id = 1`
	)
	f.execute(t, createFunction+`plpgsql`)
	require.Nil(t, f.findOverwrite(t, source, addDeposit, 0))
	f.execute(t, createFunction+`other_language`)
	require.NotNil(t, f.findOverwrite(t, source, addDeposit, 0))
	t.Skip("expected failure: the overwrite rule refuses a doubled balance")
}
