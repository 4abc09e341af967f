# A temporary table exempted rows that its condition had not tested

Found by an independent model tester.

## How it showed

`SET amount = 105` replaced a customer's value in rows from a temporary table that `WHERE amount = 100` had filled.
The key came from a later `INSERT`, from `id - 1` or from `coalesce(parent_id, id)`.

## Cause

`canEqualColumn` accepted any column of unknown origin as the key.

## Fix

`recordComputedCopy` records the inputs of a computed column. `recordAddedRows` cancels the proof after an `INSERT` that does not test the same column. No attempt failed.

## Limits

An array variable of other keys, and a row that was stored before the tested ones, were fixed later: see bugs/overwrite-through-array-variable.md and bugs/overwrite-through-earlier-key.md.

## Cost

Such writes are now compared with the rehearsal, also if the file emptied the table before that `INSERT`.

## Test

`TestOverwriteRuleCoversUntestedKeysInTemporaryTable` in internal/engine/execution.
