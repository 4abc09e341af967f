# A tested INSERT exempted the earlier rows of a temporary table

Found by an independent model tester.

## How it showed

A temporary table got the key 1, and then the keys `WHERE amount = 100`. `SET amount = 105` in its rows replaced a customer's value in row 1.

## Cause

`recordAddedRows` cancelled only the proofs of earlier statements.

## Fix

`temporaryTable.testedColumns` has the columns that every statement has tested. A first attempt also refused tables without earlier rows.
`WITH NO DATA`, `LIMIT 0`, `WHERE false`, `WHERE 1 = 0`, `TRUNCATE` and `DELETE` without a condition now count as empty.

## Limits

A table that is empty for another reason counts as one with untested rows.

## Cost

A write through a table that statements with different tests have filled is now compared with the rehearsal.

## Test

`TestOverwriteRuleCoversEarlierUntestedKeyInTemporaryTable` in internal/engine/execution.
