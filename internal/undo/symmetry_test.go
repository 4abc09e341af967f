package undo_test

import (
	"fmt"
	"testing"
)

const (
	rowUpdateClause       = `UPDATE ON orders FOR EACH ROW`
	rowWriteClause        = `INSERT OR UPDATE OR DELETE ON orders FOR EACH ROW`
	statementUpdateClause = `UPDATE ON orders REFERENCING OLD TABLE old_rows NEW TABLE new_rows FOR EACH STATEMENT`
	appendStatement       = `INSERT INTO ledger VALUES (10);`
	toggleChange          = `UPDATE orders SET paid = NOT paid, status = status || 'x'`
	replaceChange         = `DELETE FROM orders WHERE id = 1; INSERT INTO orders VALUES (3)`
)

// buildLedgerCase returns a case whose trigger has triggerClause and body. If expectedRowCount is 0, the undo must be refused.
func buildLedgerCase(triggerClause, body, change string, expectedRowCount int) undoCase {
	test := undoCase{change: change, expected: "public.ledger", schema: fmt.Sprintf(`
		CREATE TABLE orders (id int PRIMARY KEY, paid bool, status varchar(20)); CREATE TABLE ledger (amount int, id serial PRIMARY KEY);
		INSERT INTO orders VALUES (1, false, 'a'), (2, true, 'b');
		CREATE FUNCTION append_credit() RETURNS void LANGUAGE sql AS '%s';
		CREATE FUNCTION append_entry() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE item record; BEGIN %s RETURN NULL; END $$;
		CREATE TRIGGER append_entry AFTER %s EXECUTE FUNCTION append_entry()`, appendStatement, body, triggerClause)}
	if expectedRowCount > 0 {
		test.query, test.expected = `SELECT count(*)::text FROM ledger`, fmt.Sprint(expectedRowCount)
	}
	return test
}

func TestUndoIsRefusedIfADirectedTriggerAppendsAgain(t *testing.T) {
	runUndoCases(t, map[string]undoCase{
		"a join condition": buildLedgerCase(statementUpdateClause,
			`INSERT INTO ledger SELECT 10 FROM new_rows n JOIN old_rows o ON n.id = o.id AND n.paid AND NOT o.paid;`, toggleChange, 0),
		"a CTE":               buildLedgerCase(statementUpdateClause, `WITH paid AS (SELECT FROM new_rows WHERE paid) INSERT INTO ledger SELECT 10 FROM paid;`, toggleChange, 0),
		"a loop query":        buildLedgerCase(statementUpdateClause, `FOR item IN SELECT id FROM new_rows WHERE paid LOOP `+appendStatement+` END LOOP;`, toggleChange, 0),
		"a filtered call":     buildLedgerCase(rowUpdateClause, `PERFORM append_credit() WHERE NEW.paid;`, toggleChange, 0),
		"a TG_OP branch":      buildLedgerCase(rowWriteClause, `IF TG_OP = 'INSERT' THEN `+appendStatement+` END IF;`, replaceChange, 0),
		"an early RETURN":     buildLedgerCase(rowWriteClause, `IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; `+appendStatement, replaceChange, 0),
		"an unresolved TG_OP": buildLedgerCase(rowWriteClause, `IF lower(TG_OP) = 'insert' THEN `+appendStatement+` END IF;`, replaceChange, 0),
	})
}

func TestUndoKeepsTheRowsOfASymmetricTrigger(t *testing.T) {
	runUndoCases(t, map[string]undoCase{
		"a varchar column": buildLedgerCase(rowUpdateClause+` WHEN (OLD.status IS DISTINCT FROM NEW.status)`, appendStatement, toggleChange, 4),
		"CASE TG_OP":       buildLedgerCase(rowUpdateClause, `CASE TG_OP WHEN 'UPDATE' THEN `+appendStatement+` END CASE;`, toggleChange, 4),
		"a row comparison": buildLedgerCase(rowUpdateClause,
			`IF (OLD.status, OLD.paid) IS DISTINCT FROM (NEW.status, NEW.paid) THEN `+appendStatement+` END IF;`, toggleChange, 4),
		"a validation": buildLedgerCase(rowUpdateClause, `IF NEW.id < 0 THEN RAISE 'id is negative'; END IF; `+appendStatement, toggleChange, 4),
		"a branch for each event": buildLedgerCase(rowWriteClause, `IF TG_OP = 'DELETE' AND TG_LEVEL = 'ROW' THEN `+appendStatement+
			` RETURN OLD; ELSIF TG_OP IN ('INSERT', 'UPDATE') THEN `+appendStatement+` END IF;`, replaceChange, 4),
		"a join of the transition tables": buildLedgerCase(statementUpdateClause,
			`INSERT INTO ledger SELECT 10 FROM new_rows n JOIN old_rows o ON n.id = o.id AND n.paid <> o.paid;`, toggleChange, 4),
	})
}
