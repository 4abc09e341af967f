# A backup's read exempted a constant from the overwrite rule

Found by an independent model tester.

## How it showed

A script saved a row and then set a constant in it, over a customer's value. The backup was made in a `DO` block, in a `WITH` query, or into a table
that `CREATE TABLE IF NOT EXISTS` found from an earlier run.

## Cause

Only a top-level statement that filled a new table counted as a backup. Any other backup's query was a proof that the author had read the row.

## Fix

The test applies to `CREATE TABLE AS` and `INSERT` at any depth, to every table that the file's `CREATE TABLE` names, and to `INSERT ... SELECT *` into any permanent table.

## Failed attempts

None.

## Cost

None. [A later fix](overwrite-after-unused-read.md) covers an insert that lists its columns.

## Test

`TestOverwriteRuleRejectsFalseProofs` in internal/engine/execution.
