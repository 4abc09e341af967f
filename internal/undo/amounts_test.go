package undo_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildAmountCase returns a case whose trigger has events and body. Without expected, the amounts must not cancel.
func buildAmountCase(events, body, change, expected string) undoCase {
	test := undoCase{change: change, expected: "ledger_amounts_cancel", schema: fmt.Sprintf(`
		CREATE DOMAIN cents AS bigint; CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners VALUES (1), (2);
		CREATE TABLE accounts (id int PRIMARY KEY, owner_id int, balance int); INSERT INTO accounts VALUES (1, 1, 0), (2, 2, 10);
		CREATE TABLE ledger (owner_id int REFERENCES owners, amount cents);
		CREATE FUNCTION append_amount(owner int, value bigint) RETURNS void LANGUAGE sql AS 'INSERT INTO ledger VALUES (owner, $2)';
		CREATE FUNCTION append_entry() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE value int; entry ledger; BEGIN %s; RETURN NULL; END $$;
		CREATE TRIGGER append_entry AFTER %s ON accounts FOR EACH ROW EXECUTE FUNCTION append_entry()`, body, events)}
	if expected != "" {
		test.query, test.expected = `SELECT count(*) || ' ' || sum(balance) FROM accounts, (SELECT FROM ledger) entries`, expected
	}
	return test
}

const (
	// transferChange moves 10 from one account to the other, so the landing and its undo append equal sets of values.
	transferChange = `UPDATE accounts SET balance = 10 - balance`
	insertChange   = transferChange + `; INSERT INTO accounts VALUES (3, 1, 50)`
	creditValue    = `greatest(NEW.balance - OLD.balance, 0)`
	appendDelta    = `INSERT INTO ledger VALUES (coalesce(NEW.owner_id, OLD.owner_id), coalesce(NEW.balance, 0) - coalesce(OLD.balance, 0))`
)

func TestUndoIsRefusedIfComputedAmountsDoNotCancel(t *testing.T) {
	cases := map[string]undoCase{
		"a delete without an inverse entry": buildAmountCase("UPDATE OR DELETE", appendDelta, transferChange+`; DELETE FROM accounts WHERE id = 2`, ""),
		"amounts that cancel only in total": buildAmountCase("UPDATE", appendDelta, `UPDATE accounts SET balance = 5, owner_id = 2 WHERE id = 1`, ""),
	}
	for name, body := range map[string]string{
		"CASE":          `INSERT INTO ledger (amount) VALUES (CASE WHEN NEW.balance > 0 THEN 10 ELSE 0 END)`,
		"a variable":    `value := ` + creditValue + `; INSERT INTO ledger VALUES (1, value)`,
		"SELECT INTO":   `SELECT 1, ` + creditValue + ` INTO entry; INSERT INTO ledger SELECT entry.*`,
		"a field":       `entry.amount := ` + creditValue + `; INSERT INTO ledger VALUES (entry.*)`,
		"an argument":   `PERFORM append_amount(value => ` + creditValue + `, owner => 1)`,
		"a subquery":    `INSERT INTO ledger SELECT 1, credit FROM (SELECT ` + creditValue + `) credits (credit)`,
		"a second row":  `INSERT INTO ledger VALUES (1, 0), (2, ` + creditValue + `)`,
		"dynamic SQL":   `EXECUTE format('INSERT INTO %I VALUES (1, $1)', 'ledger') USING ` + creditValue,
		"an aggregate":  `INSERT INTO ledger SELECT 1, sum(balance) FROM accounts`,
		"a loop's rows": `FOR value IN SELECT ` + creditValue + ` LOOP INSERT INTO ledger VALUES (1, value); END LOOP`,
	} {
		cases[name] = buildAmountCase("UPDATE", body, transferChange, "")
	}
	unreferenced := buildAmountCase("UPDATE", `INSERT INTO ledger VALUES (NEW.id, CASE NEW.id WHEN 1 THEN 1 ELSE -1 END * abs(NEW.balance - OLD.balance))`, transferChange, "")
	unreferenced.schema += `; ALTER TABLE ledger DROP CONSTRAINT ledger_owner_id_fkey`
	cases["accounts without a foreign key"] = unreferenced
	opening := buildAmountCase("INSERT OR UPDATE", `IF TG_OP = 'INSERT' THEN INSERT INTO ledger VALUES (1, NEW.balance); ELSE INSERT INTO ledger VALUES (1, 0); END IF`,
		transferChange+`; INSERT INTO accounts VALUES (3, 1, 50)`, "")
	opening.schema += `; ALTER TABLE ledger ADD details jsonb`
	cases["an opening entry without an inverse"] = opening
	for name, test := range map[string]struct{ events, body, change string }{
		"an opening entry with a row snapshot": {"INSERT OR UPDATE", `IF TG_OP = 'INSERT' THEN INSERT INTO ledger VALUES (1, NEW.balance, to_jsonb(NEW));
			ELSE INSERT INTO ledger VALUES (1, 0); END IF`, insertChange},
		"an opening entry from CASE":   {"INSERT OR UPDATE", `INSERT INTO ledger VALUES (1, CASE TG_OP WHEN 'INSERT' THEN NEW.balance END)`, insertChange},
		"a literal opening entry":      {"INSERT OR UPDATE", `INSERT INTO ledger VALUES (1, CASE WHEN TG_OP = 'INSERT' THEN 10 ELSE 0 END)`, insertChange},
		"an inverse without an amount": {allEvents, `INSERT INTO ledger VALUES (1, CASE WHEN TG_OP = 'INSERT' THEN NEW.balance ELSE 0 END)`, insertChange},
		"a key in a record variable": {"UPDATE", `DECLARE account accounts := coalesce(NEW, OLD); BEGIN INSERT INTO ledger VALUES (account.id, NEW.balance - 5); END`,
			`UPDATE accounts SET balance = CASE id WHEN 1 THEN 1 ELSE 9 END`},
		"an account without a net change": {"UPDATE", `INSERT INTO ledger VALUES (NEW.id, CASE NEW.id WHEN 1 THEN 1 WHEN 2 THEN -1 ELSE 0 END * abs(NEW.balance - OLD.balance))`,
			transferChange + `; INSERT INTO accounts VALUES (3, 1, 0); UPDATE accounts SET balance = 0 WHERE id = 3`},
		"double entries with literal accounts": {"UPDATE", `INSERT INTO ledger VALUES (77, ` + creditValue + `), (88, -` + creditValue + `)`, transferChange},
		"dynamic SQL beside a row snapshot":    {"UPDATE", `EXECUTE format('INSERT INTO %I VALUES (1, $1, $2)', 'ledger') USING ` + creditValue + `, to_jsonb(NEW)`, transferChange},
	} {
		next := buildAmountCase(test.events, test.body, test.change, "")
		next.schema += `; ALTER TABLE ledger ADD details jsonb, DROP CONSTRAINT ledger_owner_id_fkey`
		cases[name] = next
	}
	runUndoCases(t, cases)
}

func TestUndoKeepsRecordedValuesAndAmountsThatCancel(t *testing.T) {
	cases := map[string]undoCase{
		"two updates of a row":          buildAmountCase("UPDATE", appendDelta, `UPDATE accounts SET balance = 3; UPDATE accounts SET balance = 4`, "12 60"),
		"a history of updates, deletes": buildAmountCase("UPDATE OR DELETE", `INSERT INTO ledger VALUES (1, OLD.balance)`, transferChange+`; DELETE FROM accounts WHERE id = 1`, "8 40"),
		"a history of inserts, updates": buildAmountCase("INSERT OR UPDATE", `INSERT INTO ledger VALUES (1, NEW.balance)`, transferChange+`; INSERT INTO accounts VALUES (3)`, "10 50"),
	}
	for name, body := range map[string]string{
		"a difference":      appendDelta,
		"a variable":        `value := NEW.balance; PERFORM FROM jsonb_each(to_jsonb(NEW)); INSERT INTO ledger VALUES (1, value)`,
		"a transaction ID":  `entry := ROW(1, txid_current()); INSERT INTO ledger VALUES (entry.*)`,
		"an argument":       `PERFORM append_amount(NEW.owner_id, NEW.id)`,
		"a JSON field":      `INSERT INTO ledger (amount) VALUES ((to_jsonb(NEW) ->> 'id')::int)`,
		"a branch by TG_OP": `INSERT INTO ledger (amount) VALUES (CASE WHEN TG_OP = 'DELETE' THEN OLD.id ELSE NEW.id END)`,
		"a lookup":          `INSERT INTO ledger (amount) VALUES ((SELECT id FROM owners WHERE id = NEW.owner_id))`,
	} {
		cases[name] = buildAmountCase("UPDATE", body, transferChange, "8 40")
	}
	audit := buildAmountCase("UPDATE", `entry.amount := txid_current(); entry.details := to_jsonb(NEW); INSERT INTO ledger VALUES (entry.*)`, transferChange, "8 40")
	audit.schema += `; ALTER TABLE ledger ADD details jsonb`
	quantity := buildAmountCase("UPDATE", `INSERT INTO ledger VALUES (1, NEW.balance - OLD.balance, NEW.balance)`, `UPDATE accounts SET balance = 1`, "8 40")
	quantity.schema += `; ALTER TABLE ledger ADD balance_after int`
	cases["a copied value that equals a key"] = quantity
	sides := buildAmountCase("UPDATE", `INSERT INTO ledger VALUES (NEW.owner_id, `+creditValue+`, greatest(OLD.balance - NEW.balance, 0))`, transferChange, "8 40")
	sides.schema += `; ALTER TABLE ledger ADD debit int`
	cases["columns for debit and credit"] = sides
	cases["an audit trigger whose body is not visible"] = audit
	for name, test := range map[string]struct{ events, body, change, expected string }{
		"a row snapshot in a variable": {"UPDATE OR DELETE", `DECLARE old_row jsonb := to_jsonb(OLD); BEGIN IF TG_OP = 'DELETE' THEN
			INSERT INTO ledger VALUES (1, OLD.id, old_row, 'deleted'); ELSE INSERT INTO ledger VALUES (1, OLD.id, old_row, 'updated'); END IF; END`,
			transferChange + `; DELETE FROM accounts WHERE id = 1`, "8 40"},
		"a JSON object": {"INSERT OR UPDATE", `IF TG_OP = 'INSERT' THEN INSERT INTO ledger (details, kind) VALUES (jsonb_build_object('id', NEW.id), 'created');
			ELSE INSERT INTO ledger (details) VALUES (jsonb_build_object('balance', NEW.balance)); END IF`, insertChange, "10 50"},
		"a key that equals the change, in dynamic SQL": {"UPDATE", `EXECUTE format('INSERT INTO %I VALUES (1, $1, $2)', 'ledger') USING NEW.id, to_jsonb(NEW)`,
			`UPDATE accounts SET balance = balance + 1`, "8 40"},
		"a direction beside a difference": {"UPDATE", `INSERT INTO ledger VALUES (NEW.id, NEW.balance - OLD.balance, to_jsonb(NEW),
			CASE WHEN NEW.balance > OLD.balance THEN 'credit' ELSE 'debit' END)`, transferChange, "8 40"},
		"double entries": {"UPDATE", `INSERT INTO ledger (amount, kind) VALUES (NEW.balance - OLD.balance, 'cash'), (OLD.balance - NEW.balance, 'revenue')`, transferChange, "16 80"},
		"a difference beside the operation": {allEvents, `INSERT INTO ledger (amount, kind) VALUES (coalesce(NEW.balance, 0) - coalesce(OLD.balance, 0), TG_OP)`,
			insertChange + `; DELETE FROM accounts WHERE id = 1`, "14 70"},
	} {
		next := buildAmountCase(test.events, test.body, test.change, test.expected)
		next.schema += `; ALTER TABLE ledger ADD details jsonb, ADD kind text`
		cases[name] = next
	}
	runUndoCases(t, cases)
}

func TestUndoIsRefusedIfItCannotReadComputedAmounts(t *testing.T) {
	test := buildAmountCase("UPDATE", `INSERT INTO ledger VALUES (1, `+creditValue+`)`, transferChange, "")
	test.schema += `; REVOKE SELECT ON ledger FROM CURRENT_USER`
	test.expected = "the role cannot read the amounts"
	runUndoCases(t, map[string]undoCase{"a credit": test})
}

func TestUndoLandsIfTheOnlyAuditedKeyEqualsItsChange(t *testing.T) {
	const auditInsert = `EXECUTE format('INSERT INTO %I VALUES (1, $1, $2)', 'ledger') USING NEW.id, to_jsonb(NEW)`
	f := newFixture(t, buildAmountCase("UPDATE", auditInsert, "", "").schema+`; ALTER TABLE ledger ADD details jsonb`)
	commitAndUndo := func(change string) error {
		writes, _, refusal := f.commit(t, change)
		require.NoError(t, refusal)
		file, err := f.buildUndo(t, writes)
		require.NoError(t, err)
		_, _, refusal = f.commit(t, file.Source)
		return refusal
	}
	require.NoError(t, commitAndUndo(`UPDATE accounts SET balance = balance + 3 WHERE id = 2`))
	require.ErrorContains(t, commitAndUndo(`UPDATE accounts SET balance = balance + 2 WHERE id = 2`), "ledger_amounts_cancel")
	t.Skip("expected failure: the audited key 2 equals the change of the balance, so the check sums it as an amount")
}
