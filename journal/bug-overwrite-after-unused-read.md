# A read that nothing used exempted a constant from the overwrite rule

Found by an independent model tester.

## How it showed

A constant replaced a customer's value after `FOR r IN SELECT *`, `PERFORM *`, `count(t.*)`, a backup with listed columns or `to_jsonb`, and a temporary copy.
It also did under `NOT (a AND b)`, `1 IN (id, balance)` and `WHEN NOT MATCHED BY SOURCE`.

A later tester added `count(alias)`, a record's field that only a skipped branch used or that the code replaced first, and a temporary copy with listed columns.
Tests of the fix added an unused variable, a backup through a variable, and a join with `(SELECT * ... LIMIT n)`.

## Cause

Each column that a query evaluated counted as read, unless a list of exceptions had its form. Three conditions were taken for conjunctions.

## Fix

A select list proves nothing by itself. Its reads are proven when its column is used: by an outer query, as a named result, or as an operand of arithmetic.
A variable or a temporary table carries the reads that it stores. A use proves them for the writes in its own branch, and for a temporary table only if it
covers all rows or is joined by key. A whole row proves its columns only if it is compared or cast to text.
Negations and lists are treated like `OR`, and a join condition proves nothing for unmatched rows.

## Failed attempts

Two rounds of exceptions, for `*`, for inserts and for replaced fields, each left further forms. The search for replaced fields went by tokens, and
also removed a conditionally replaced field from the footprint. It is deleted.

An independent model tester showed that the first version followed a variable past `EXECUTE ... INTO`, `FOREACH` and an inner declaration, and refused a transfer of its value to another row.
The second took any `SET` clause for a use, and another tester lost a deposit after a backup by upsert. A copy into another table by `ON CONFLICT DO UPDATE` is now a backup.

The bug remains if the only use is the `SET` clause of an `UPDATE` that matches no row. Not counting that clause is what refused the transfers.

## Cost

`INSERT INTO ledger SELECT id, balance` before `SET balance = 0` has the form of a backup, so the update needs its own test of the balance. So does an update
after a loop that tests each row, and one after a use of a temporary table in procedural code. A file whose only use follows the write, or that has none, is analysed once more. The time is not measured.

## Test

`TestOverwriteRuleRejectsUnusedReads`, `TestOverwriteRuleRejectsCopiesAsReads`, `TestFieldThatIsAssignedBeforeItsUseIsNoRead` and `TestOverwriteRuleNeedsUseOfStoredValue` in internal/execution. `TestOverwriteRuleKnownBugs` has the remaining case.
