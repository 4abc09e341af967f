package undo_test

import (
	"fmt"
	"testing"
)

func TestUndoComparesOnlyFiniteNumbersByTheirDifference(t *testing.T) {
	cases := map[string]undoCase{}
	for name, test := range map[string]struct{ typeName, original, landed string }{
		"NULL and 0":   {"int", "NULL", "0"},
		"a large real": {"real", "1234567", "1234571"},
		"a long float": {"float8", "1000000000000000", "1000000000000001"},
		"NaN":          {"numeric", "1", "'NaN'"},
	} {
		for keyName, key := range map[string]string{"with a key": "PRIMARY KEY", "without a key": ""} {
			cases[name+" "+keyName] = undoCase{
				schema: fmt.Sprintf(`CREATE TABLE accounts (id int %s, is_frozen bool, credit %s); INSERT INTO accounts VALUES (1, false, %s);
					CREATE FUNCTION set_credit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.credit := %s; RETURN NEW; END $$;
					CREATE TRIGGER set_credit BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION set_credit()`, key, test.typeName, test.original, test.landed),
				change: `UPDATE accounts SET is_frozen = true`, expected: "of table public.accounts",
			}
		}
	}
	runUndoCases(t, cases)
}

func TestUndoComparesTheAmountsOfADeclaredAuditTable(t *testing.T) {
	// buildCase returns a case whose trigger appends amount for each update for which condition is true.
	buildCase := func(amount, condition string, outcome undoCase) undoCase {
		outcome.auditTables = []string{"public.ledger"}
		outcome.schema = fmt.Sprintf(`CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0), (2, 0);
			CREATE TABLE ledger (id serial PRIMARY KEY, account_id int, amount int, created_at timestamptz DEFAULT now());
			CREATE FUNCTION append_entry() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO ledger (account_id, amount) VALUES (NEW.id, %s); RETURN NULL; END';
			CREATE TRIGGER append_entry AFTER UPDATE ON accounts FOR EACH ROW WHEN (%s) EXECUTE FUNCTION append_entry();`, amount, condition) + outcome.schema
		outcome.query = `SELECT concat(count(*), ' ', sum(amount)) FROM ledger`
		return outcome
	}
	const (
		difference = `NEW.balance - OLD.balance`
		isCredit   = `NEW.balance > OLD.balance`
		credit     = `UPDATE accounts SET balance = 100 WHERE id = 1;`
		transfer   = credit + `UPDATE accounts SET balance = -100 WHERE id = 2`
	)
	runUndoCases(t, map[string]undoCase{
		"reversals":          buildCase(difference, `true`, undoCase{change: transfer, later: `INSERT INTO ledger (amount) VALUES (7)`, expected: "5 7"}),
		"a history":          buildCase(`NULL`, `true`, undoCase{change: credit + credit, expected: "3 "}),
		"no reversal":        buildCase(difference, isCredit, undoCase{change: credit, acceptLines: acceptLedgerLine, expected: "1 100"}),
		"a reversal of zero": buildCase(`greatest(`+difference+`, 0)`, `true`, undoCase{change: credit, acceptLines: acceptLedgerLine + `."amount"`, expected: "2 100"}),
		"a credit for another account": buildCase(difference, isCredit, undoCase{
			schema: `ALTER TABLE ledger ADD FOREIGN KEY (account_id) REFERENCES accounts`, change: transfer, acceptLines: acceptLedgerLine + `."amount"`, expected: "2 200",
		}),
		"a renamed column": buildCase(difference, `true`, undoCase{
			change: credit, later: `ALTER TABLE ledger RENAME created_at TO appended_at`, acceptLines: acceptLedgerLine, expected: "2 0",
		}),
	})
}
