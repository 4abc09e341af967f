package undo_test

import "testing"

const (
	keylessTableSQL = `CREATE TABLE t (a int, b text, c json DEFAULT '{}', updated_at timestamptz)`
	keylessRowsSQL  = `; INSERT INTO t VALUES (1, 'x'), (1, 'x'), (1, 'x'), (2, NULL)`
	keylessSQL      = keylessTableSQL + keylessRowsSQL
	deleteOneRowSQL = `DELETE FROM t WHERE ctid = (SELECT min(ctid) FROM t WHERE a = 1)`
	keylessQuery    = `SELECT string_agg(concat(a, b), ' ' ORDER BY a, b) FROM t`
)

func TestUndoWithoutAKeyRevertsOnlyAsManyEqualRowsAsTheLandingWrote(t *testing.T) {
	cases := map[string]undoCase{}
	for name, test := range map[string]struct{ schema, change string }{
		"a deleted row with NULL":    {keylessSQL, `DELETE FROM t WHERE a = 2`},
		"all equal rows":             {keylessSQL, `DELETE FROM t WHERE a = 1`},
		"one of the equal rows":      {keylessSQL, deleteOneRowSQL},
		"reinserted distinct rows":   {keylessSQL, `WITH deleted AS (DELETE FROM t RETURNING a, b) INSERT INTO t SELECT DISTINCT * FROM deleted`},
		"an inserted equal row":      {keylessSQL, `INSERT INTO t VALUES (1, 'x')`},
		"a row that became an equal": {keylessSQL, `UPDATE t SET a = 1, b = 'x' WHERE a = 2`},
		"a partitioned table":        {keylessTableSQL + ` PARTITION BY LIST (a); CREATE TABLE t1 PARTITION OF t DEFAULT` + keylessRowsSQL, deleteOneRowSQL},
		"a time that a trigger sets": {
			stampSQL + keylessSQL + `; CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION stamp()`, deleteOneRowSQL + `; UPDATE t SET b = 'z'`,
		},
	} {
		cases[name] = undoCase{schema: test.schema, change: test.change, later: `INSERT INTO t VALUES (1, 'x'), (2, NULL)`, query: keylessQuery, expected: "1x 1x 1x 1x 2 2"}
	}
	runUndoCases(t, cases)
}

func TestUndoWithoutAKeyIsRefusedIfItCannotIdentifyARow(t *testing.T) {
	const change = `UPDATE t SET a = 1, b = 'x' WHERE a = 2`
	runUndoCases(t, map[string]undoCase{
		"a later write": {schema: keylessSQL, change: change, later: `UPDATE t SET b = 'y'`, expected: "row (1,x,{},) of table public.t was changed or deleted since the landing"},
		"an added column that distinguishes equal rows": {
			schema: keylessSQL, change: change, later: `ALTER TABLE t ADD token float; UPDATE t SET token = random()`, expected: "equals another row in all but the added columns",
		},
	})
}

// The landing increments the first row's counter, and the undo decrements the second row's.
func TestUndoWithoutAKeyDoesNotCancelWritesOfTwoRows(t *testing.T) {
	runUndoCases(t, map[string]undoCase{
		"rows that differ only in their counters": {
			schema: `CREATE TABLE payments (id int PRIMARY KEY); CREATE TABLE totals (name text, total int); INSERT INTO totals VALUES ('a', 10), ('a', 50);
				CREATE FUNCTION count_payment() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
				  UPDATE totals SET total = total + 1 WHERE total < 20 AND NEW.id IS NOT NULL;
				  UPDATE totals SET total = total - 1 WHERE total > 20 AND OLD.id IS NOT NULL; RETURN NULL; END';
				CREATE TRIGGER count_payment AFTER INSERT OR DELETE ON payments FOR EACH ROW EXECUTE FUNCTION count_payment()`,
			change: `INSERT INTO payments VALUES (1)`, expected: "has a write in only one",
		},
	})
}

func TestUndoWithoutAKeyKeepsALaterIncrementOfOneDay(t *testing.T) {
	runUndoCases(t, map[string]undoCase{
		"rows that differ only in a date": {
			schema: `CREATE TABLE payments (id int PRIMARY KEY); CREATE TABLE totals (day date, total int); INSERT INTO totals VALUES ('2020-01-01', 10), ('2020-01-02', 50);
				CREATE FUNCTION count_payment() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
				  UPDATE totals SET total = total + CASE TG_OP WHEN 'INSERT' THEN 1 ELSE -1 END WHERE day = '2020-01-01'; RETURN NULL; END $$;
				CREATE TRIGGER count_payment AFTER INSERT OR DELETE ON payments FOR EACH ROW EXECUTE FUNCTION count_payment()`,
			change: `INSERT INTO payments VALUES (1)`, later: `INSERT INTO payments VALUES (2)`, query: `SELECT sum(total)::text FROM totals`, expected: "61",
		},
	})
}
