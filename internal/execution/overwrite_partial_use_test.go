package execution_test

// In these tests, only some paths use the old value, or only a part of it.

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/pgtest"
)

const (
	// createLanguage defines a language whose bodies the analysis does not parse.
	createLanguage = `CREATE TRUSTED LANGUAGE other_language HANDLER plpgsql_call_handler`
	hasConstantSQL = `SELECT balance = 105 FROM accounts WHERE id = 1`
)

// skipMissedOverwrite requires that the rule passes source, and that source changes the result of isReplacedSQL to true.
func (f *overwriteFixture) skipMissedOverwrite(t *testing.T, source, customerWrite, isReplacedSQL string) {
	require.Nil(t, f.findOverwrite(t, source, customerWrite, 0), "the bug is fixed: move this case to a regular test")
	require.False(t, pgtest.QueryValue[bool](t, f.customer, isReplacedSQL))
	f.execute(t, source+`; DISCARD TEMP`) // findOverwrite has rolled back its execution.
	require.True(t, pgtest.QueryValue[bool](t, f.customer, isReplacedSQL))
	t.Skip("expected failure: the overwrite rule passes a constant that replaces the customer's value")
}

func TestOverwriteRuleMissesConstantResultOfUnfollowedBody(t *testing.T) {
	f := newOverwriteFixture(t)
	f.database.Exec(t, createLanguage)
	const branches = `IF is_kept THEN RETURN amount + 1; END IF; RETURN 105;`
	for name, definition := range map[string]string{
		"a loop":           `) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN FOR i IN 1..2 LOOP NULL; END LOOP; ` + branches + ` END'`,
		"a handler":        `) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN ` + branches + ` EXCEPTION WHEN division_by_zero THEN RETURN amount; END'`,
		"an OUT parameter": `, OUT result bigint) LANGUAGE plpgsql AS 'BEGIN result := 105; IF is_kept THEN result := amount + 1; END IF; END'`,
		"another language": `) RETURNS bigint LANGUAGE other_language IMMUTABLE AS 'BEGIN ` + branches + ` END'`,
	} {
		t.Run(name, func(t *testing.T) {
			f.execute(t, `DROP FUNCTION IF EXISTS pick; CREATE FUNCTION pick(amount bigint, is_kept boolean`+definition)
			f.skipMissedOverwrite(t, `UPDATE accounts SET balance = pick(balance, status = 'x') WHERE id = 1`, addDeposit, hasConstantSQL)
		})
	}
}

func TestOverwriteRuleMissesUnassignedVariable(t *testing.T) {
	f := newOverwriteFixture(t)
	for name, branches := range map[string]string{
		"nested branches":  `IF random() < 1 THEN IF random() > 1 THEN c := b; END IF; END IF`,
		"several branches": `IF random() > 1 THEN c := b; ELSIF random() > 1 THEN c := b + 1; END IF`,
	} {
		t.Run(name, func(t *testing.T) {
			source := formatScalarBlock(selectBalance + branches + `; UPDATE accounts SET balance = coalesce(c, 105) WHERE id = 1`)
			f.skipMissedOverwrite(t, source, addDeposit, hasConstantSQL)
		})
	}
}

func TestOverwriteRuleMissesDocumentAfterFieldTest(t *testing.T) {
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
			f.skipMissedOverwrite(t, source, `UPDATE profiles SET settings['theme'] = '"dark"'`, `SELECT NOT settings ? 'theme' FROM profiles`)
		})
	}
}

func TestOverwriteRuleMissesJoinWithoutKey(t *testing.T) {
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
			f.skipMissedOverwrite(t, createTable+test.source, `UPDATE tenants SET status = 'closed' WHERE id = 2`, `SELECT status = 'frozen' FROM tenants WHERE id = 2`)
		})
	}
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
