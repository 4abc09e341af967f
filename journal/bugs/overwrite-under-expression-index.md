# A delete and an insert replaced a customer's row under an index on an expression

Found by reading the code.

## How it showed

With a generated key and a unique index on `lower(email)`, a `DELETE` and an `INSERT` discarded a customer's plan. So they did under `NULLS NOT DISTINCT`.

## Cause

Rows were paired only by the text of plain unique keys.

## Fix

In a table with such an index, or with a custom equality or an index on one partition, an insert of a new row counts as replacing each unpaired deleted row with which it can collide.
Two rows cannot if they differ in a plain column of the index, or by more than case and spaces in one under `lower`, `upper`, `trim` or `citext`.

## Failed attempts

At first any new row replaced every deleted one, which refused unrelated inserts. `pg_get_indexdef` would lock each table while the catalog is loaded, so the node tree is read.

## Cost

Under any other expression, a file that deletes a row that a customer changed, and then inserts an unrelated row of constants, is refused. `shadow` declines a delete and an insert under all these indexes.

## Test

`TestOverwriteRuleCoversInexactUniqueKeys` in internal/engine/execution. `TestOverwriteRuleKnownBugs` has the remaining refusal.
