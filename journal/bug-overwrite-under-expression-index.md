# A delete and an insert replaced a customer's row under an index on an expression

Found by reading the code.

## How it showed

With a generated key and a unique index on `lower(email)`, a `DELETE` and an `INSERT` discarded a customer's plan. So they did under `NULLS NOT DISTINCT`.

## Cause

Rows were paired only by the text of plain unique keys.

## Fix

In a table with such an index, or with a custom equality or an index on one partition, an insert of a new row counts as replacing each unpaired deleted row.

## Failed attempts

None.

## Cost

There, a file that deletes a row that a customer changed, and then inserts an unrelated row of constants, is refused. `shadow` declines it.

## Test

`TestOverwriteRuleCoversInexactUniqueKeys` in internal/execution.
