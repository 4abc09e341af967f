package execution_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/pgtest"
)

// In each case, source replaces a balance of 1000 by expectedBalance. The rule refuses the similar controlSource.
func TestOverwriteRuleMissesConstants(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `CREATE TABLE commands (is_for_large_amounts boolean, sql text);
		INSERT INTO commands VALUES (false, 'UPDATE accounts SET balance = balance + 5 WHERE id = 1'), (true, 'UPDATE accounts SET balance = 110 WHERE id = 1')`)
	formatRuleInsert := func(value string) string {
		return formatDynamic(formatScalarBlock(selectByTotal + `INSERT INTO rule_view VALUES (1, 'balance', false, ` + value + `)`))
	}
	formatEmptyTransfer := func(unrelatedAmount int) string { // No event has the id 4.
		return formatScalarBlock(selectBalance + fmt.Sprintf(`UPDATE events SET amount = amount + b WHERE id = 4;
			UPDATE events SET amount = amount + %d WHERE id = 1; UPDATE accounts SET balance = 0 WHERE id = 1`, unrelatedAmount))
	}
	for _, test := range []struct {
		name, source, controlSource string
		expectedBalance             int64
	}{
		{
			"a constant in dynamic SQL that only the landing executes",
			`SELECT run(sql) FROM commands WHERE is_for_large_amounts = EXISTS (SELECT FROM events WHERE amount > 50)`,
			`SELECT run(sql) FROM commands WHERE is_for_large_amounts`, 110,
		},
		{"a constant that dynamic SQL computes for a rule's action", formatRuleInsert(`c + 1`), formatRuleInsert(`c`), 111},
		{"a constant after a transfer of no row, beside an unrelated write of the same amount", formatEmptyTransfer(1000), formatEmptyTransfer(999), 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			require.NotNil(t, f.findOverwrite(t, test.controlSource, changeBoth, 0))
			require.Nil(t, f.findOverwrite(t, test.source, changeBoth, 0), "the bug is fixed: move this case to a regular test")
			f.execute(t, test.source) // findOverwrite has rolled back its execution.
			require.Equal(t, test.expectedBalance, pgtest.QueryValue[int64](t, f.customer, `SELECT balance FROM accounts WHERE id = 1`))
			t.Skip("expected failure: the overwrite rule misses " + test.name)
		})
	}
}

// In each case, source depends on the customer's balance, as does controlSource, which the rule passes.
func TestOverwriteRuleRefusesUnprovenUsesOfOldValue(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `CREATE FUNCTION post_credit(account int, amount bigint) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		IF account > 0 THEN INSERT INTO corrections VALUES (account, -amount); END IF; END $$`)
	const (
		selfJoinUpdate = `UPDATE accounts a SET balance = 105 FROM accounts b LEFT JOIN events e ON e.id = b.id`
		// Each of these templates takes the factor of the transferred amount.
		loopTemplate = `DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM accounts LOOP
			UPDATE events SET amount = amount + r.balance * %d WHERE id = 1; UPDATE accounts SET balance = 0 WHERE id = r.id; END LOOP; END $$`
		functionTemplate    = `SELECT post_credit(id, balance * %d) FROM accounts; UPDATE accounts SET balance = 0`
		secondWriteTemplate = `DO $$ DECLARE b bigint; BEGIN ` + selectBalance + `UPDATE events SET amount = amount + b * %d WHERE id = 1;
			UPDATE events SET amount = amount + 5 WHERE id = 2; UPDATE accounts SET balance = 0 WHERE id = 1; END $$`
		doublingQuery = `btrim($sql$SELECT apply(1, 'balance', false, (SELECT balance * 2 FROM accounts WHERE id = 1))$sql$)`
	)
	for _, test := range []struct{ name, source, controlSource string }{
		{"a scaled transfer in a loop", fmt.Sprintf(loopTemplate, 100), fmt.Sprintf(loopTemplate, 1)},
		{"a scaled transfer in a function", fmt.Sprintf(functionTemplate, 100), fmt.Sprintf(functionTemplate, 1)},
		{"a scaled transfer beside another write of its target", fmt.Sprintf(secondWriteTemplate, 100), fmt.Sprintf(secondWriteTemplate, 1)},
		{
			"a constant under an anti-join whose ON clause tests the column",
			selfJoinUpdate + ` AND e.amount = b.balance WHERE b.id = a.id AND e.id IS NULL`,
			selfJoinUpdate + ` WHERE b.id = a.id AND e.amount IS DISTINCT FROM b.balance`,
		},
		{
			"a doubled value below FOR ... IN EXECUTE",
			formatBlock(`r record;`, `FOR r IN EXECUTE `+doublingQuery+` LOOP END LOOP`), formatBlock(``, `EXECUTE `+doublingQuery),
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			require.Nil(t, f.findOverwrite(t, test.controlSource, addDeposit, 0))
			refusal := f.findOverwrite(t, test.source, addDeposit, 0)
			require.NotNil(t, refusal, "the bug is fixed: move this case to a regular test")
			require.Contains(t, refusal.Message, "accounts.balance")
			t.Skip("expected failure: the overwrite rule refuses " + test.name)
		})
	}
}

// In each case, source derives text from the column tier, as does controlSource, which the rule passes.
func TestOverwriteRuleRefusesDerivedText(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createProfiles+`; ALTER TABLE profiles ADD note text`)
	const (
		setNote       = `UPDATE profiles SET note = `
		changeNote    = setNote + `concat(note, 'x')`
		controlSource = setNote + `'x,' || tier`
	)
	for _, test := range []struct{ name, source string }{
		{"a concatenation with a text literal in braces", setNote + `'{greeting}' || tier`},
		{"array_to_string of a concatenation with a constant element", setNote + `array_to_string(ARRAY['x'] || tier, ',')`},
	} {
		t.Run(test.name, func(t *testing.T) {
			require.Nil(t, f.findOverwrite(t, controlSource, changeNote, 0))
			refusal := f.findOverwrite(t, test.source, changeNote, 0)
			require.NotNil(t, refusal, "the bug is fixed: move this case to a regular test")
			require.Contains(t, refusal.Message, "profiles.note")
			t.Skip("expected failure: the overwrite rule refuses " + test.name)
		})
	}
}
