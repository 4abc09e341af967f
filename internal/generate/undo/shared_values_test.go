package undo_test

import "testing"

func TestUndoDiscardsNoWriteOfItsTriggersSilently(t *testing.T) {
	const paymentsSQL = `
		CREATE TABLE accounts (id int PRIMARY KEY, balance int);
		CREATE TABLE payments (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE SET NULL, amount int);
		CREATE FUNCTION sum_payments() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  UPDATE accounts SET balance = balance - OLD.amount WHERE id = OLD.account_id;
		  UPDATE accounts SET balance = balance + NEW.amount WHERE id = NEW.account_id;
		  RETURN NULL;
		END $$;
		CREATE TRIGGER sum_payments AFTER INSERT OR UPDATE OR DELETE ON payments FOR EACH ROW EXECUTE FUNCTION sum_payments();
		INSERT INTO accounts VALUES (1, 0); INSERT INTO payments VALUES (1, 1, 10)`
	const (
		changeAmount = `UPDATE payments SET amount = 1000`
		detachAndFee = `UPDATE payments SET account_id = NULL; UPDATE accounts SET balance = balance - 1`
		balanceQuery = `SELECT balance::text FROM accounts`
	)
	runUndoCases(t, map[string]undoCase{
		"a value that both wrote": {schema: paymentsSQL, change: detachAndFee, later: changeAmount, expected: "was written by both the proposal and a trigger"},
		"the same with the directive": {
			schema: paymentsSQL, change: detachAndFee, acceptLines: `-- pgland:accept public.accounts."balance"`, query: balanceQuery, expected: "10",
		},
		"a reinserted parent of a changed child":    {schema: paymentsSQL, change: `DELETE FROM accounts`, later: changeAmount, expected: "row id=1 of table public.payments has changed"},
		"a reinserted parent of an unchanged child": {schema: paymentsSQL, change: `DELETE FROM accounts`, query: balanceQuery, expected: "10"},
	})
}

func TestUndoLosesNoTimeThroughATrigger(t *testing.T) {
	insertedRow := buildBidCase(`INSERT`, `INSERT INTO summaries VALUES (NEW.id, 0, NEW.id)`,
		undoCase{later: `UPDATE summaries SET verified_until = '2031-02-02'`, expected: "has changed since a trigger inserted it"})
	insertedRow.schema += `; ALTER TABLE summaries ADD verified_until timestamptz`
	clearedTime := buildBidCase(allEvents, `UPDATE auctions SET first_bid_at = CASE TG_OP WHEN 'INSERT' THEN now() END`, undoCase{expected: `column "first_bid_at"`})
	clearedTime.schema += `; UPDATE auctions SET first_bid_at = '2020-01-01'`
	runUndoCases(t, map[string]undoCase{"a later time in a trigger's row": insertedRow, "an original time that the undo clears": clearedTime})
}
