# A read that nothing used exempted a constant from the overwrite rule

Found by an independent model tester.

## How it showed

A constant replaced a customer's value after `FOR r IN SELECT *`, `PERFORM *`, `count(t.*)`, a backup with listed columns or `to_jsonb`, and a temporary copy.
It also did under `NOT (a AND b)`, `1 IN (id, balance)` and `WHEN NOT MATCHED BY SOURCE`.

A later tester added `count(alias)`, a record's field that only a skipped branch used or that the code replaced first, and a temporary copy with listed columns.
Tests of the fix added an unused variable, a backup through a variable, and a join with `(SELECT * ... LIMIT n)`.

Further testers added `PERFORM`, `RAISE NOTICE`, a test behind `IF false AND`, `ORDER BY` with `LIMIT`, an `UPDATE` of no rows, and a backup by `MERGE` or by an upsert with an expression.

## Cause

Each column that a query evaluated counted as read, unless a list of exceptions had its form. Three conditions were taken for conjunctions.

## Fix

A read proves nothing outside its statement. It is carried by variables, arguments, `FOUND` and temporary tables, and counts only by one of three effects:

- It is certainly a part of the outcome of a condition on which the write depends. The parser records those outcomes for each statement of a body.
- The write's own statement uses it.
- Another write transfers it. Unless that write has the same rows, the captured rows of the execution must show that it wrote something.

The exemptions for a result, for arithmetic and for an order are deleted. A whole row proves its columns only if it is compared or cast to text.
An operand of `AND` counts only for the result true, and one of `OR` for the result false, also in `CASE` and `MERGE`. A join condition proves nothing for unmatched rows,
and a correlated subquery nothing for the rows that its other conditions reject. A value that is only formatted in a message is not transferred.

## Failed attempts

Two rounds of exceptions, for `*`, for inserts and for replaced fields, each left further forms. The search for replaced fields went by tokens, and
also removed a conditionally replaced field from the footprint. It is deleted.

A third version asked for a use of each stored read, but took any evaluation for a use. Independent model testers showed that it followed a variable past `EXECUTE ... INTO`, `FOREACH`
and an inner declaration. Not counting a `SET` clause refused transfers, and counting it lost a deposit if the update matched no row. No analysis can tell those apart.

A reviewer of this fix lost a deposit after a transfer of only negative balances, after `ON CONFLICT DO NOTHING`, and with a message inside a function call or a variable. Each old value is now tested against the transfer's condition.

One written row then still counted for all values, so a deposit was lost if a loop, a function or `ON CONFLICT` omitted only its row, or if the block wrote that table elsewhere. Captured rows do not say which
statement wrote them. The landing now counts the amounts of the target's rows, and needs one for each old value, or their sum. Any amount suffices only where the analysis proves
that the insert is certain, or that the transfer runs once and is the only such write. An unrelated row that has exactly the customer's amount cannot be told from the transfer.

The class of a domain's column was unknown at run time, so a transfer under a condition on it was refused. The analysis now passes it on.

## Cost

A constant after a plain `SELECT` of the column is refused if a customer changed it, and counts towards the limit of 2 million rows. So does a transfer through a variable.
`INSERT INTO ledger SELECT id, balance` before `SET balance = 0` has the form of a backup, so the update needs its own test of the balance.
A conditional transfer of a scaled amount, such as `old * 0.9`, in a loop, in a function or beside another write of its target is refused if a customer changed the value.
The landing parses each row of such a target. That time is not measured.
A file whose only use follows the write, or that has none, is analysed once more. The time is not measured.

## Test

`TestOverwriteRuleIgnoresReadsWithoutEffect`, `TestOverwriteRuleNeedsCompletedTransfer`, `TestOverwriteRuleNeedsTransferOfEachValue`, `TestOverwriteRuleRejectsUnusedReads`, `TestOverwriteRuleRejectsCopiesAsReads`,
`TestFieldThatIsAssignedBeforeItsUseIsNoRead` and `TestOverwriteRuleNeedsUseOfStoredValue` in internal/engine/execution.
