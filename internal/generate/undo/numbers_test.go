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

func TestUndoNeedsADirectiveForACounterThatItDoesNotRestoreExactly(t *testing.T) {
	rounded := buildBidCase(allEvents, `UPDATE totals SET amount = amount + difference`, undoCase{
		later: `INSERT INTO bids VALUES (2, 50)`, acceptLines: "-- pgland:accept public.totals", query: `SELECT amount::numeric::text FROM totals`, expected: "50.1",
	})
	rounded.schema += `; ALTER TABLE totals ALTER amount TYPE float`
	runUndoCases(t, map[string]undoCase{
		"a float": rounded,
		"a time that only the increment sets": buildBidCase(allEvents,
			`UPDATE auctions SET amount = amount + difference, first_bid_at = CASE TG_OP WHEN 'INSERT' THEN now() ELSE first_bid_at END`,
			undoCase{acceptLines: `-- pgland:accept public.auctions."first_bid_at"`, query: `SELECT amount::text FROM auctions`, expected: "0"}),
	})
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
		"a history":          buildCase(`NULL`, `true`, undoCase{change: transfer, expected: "4 "}),
		"no reversal":        buildCase(difference, isCredit, undoCase{change: credit, acceptLines: acceptLedgerLine, expected: "1 100"}),
		"a reversal of zero": buildCase(`greatest(`+difference+`, 0)`, `true`, undoCase{change: credit, acceptLines: acceptLedgerLine + `."amount"`, expected: "2 100"}),
		"a credit for another account": buildCase(difference, isCredit, undoCase{
			schema: `ALTER TABLE ledger ADD FOREIGN KEY (account_id) REFERENCES accounts`, change: transfer, acceptLines: acceptLedgerLine + `."amount"`, expected: "2 200",
		}),
		"a repeated amount": buildCase(`100`, `true`, undoCase{
			schema: `ALTER TABLE ledger ADD FOREIGN KEY (account_id) REFERENCES accounts`, change: credit + credit, acceptLines: acceptLedgerLine + `."amount"`, expected: "3 300",
		}),
		"an amount in a unique index": buildCase(`greatest(`+difference+`, 0)`, `true`, undoCase{
			schema: `CREATE UNIQUE INDEX ON ledger (account_id, amount)`, change: credit, acceptLines: acceptLedgerLine + `."amount"`, expected: "2 100",
		}),
		"a customer's row that the undo deletes": buildCase(difference, `true`, undoCase{
			schema: `CREATE FUNCTION delete_entries() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM ledger WHERE amount IS NULL; RETURN NULL; END';
				CREATE TRIGGER delete_entries AFTER UPDATE ON accounts EXECUTE FUNCTION delete_entries()`,
			change: credit, later: `INSERT INTO ledger DEFAULT VALUES`, acceptLines: acceptLedgerLine, expected: "2 0",
		}),
		"a renamed column": buildCase(difference, `true`, undoCase{
			change: credit, later: `ALTER TABLE ledger RENAME created_at TO appended_at`, acceptLines: acceptLedgerLine, expected: "2 0",
		}),
	})
}
