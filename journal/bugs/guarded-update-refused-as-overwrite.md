# Relative and guarded updates were refused as overwrites

Found by an independent model tester.

## How it showed

After a customer inserted one row, three kinds of update were refused:

1. A join to a temporary table by the whole key, through a literal `tenant_id`, `array_agg`, `ctid` or `ids[i]`.
2. A call of a function whose `CASE` has no `ELSE`, inside `round`, on a loop's record or in `WHERE`.
3. A document that was copied to a variable, changed by a subscript after a test of that field, and stored.

## Cause

The rules against partial reads recognized only the simplest form of each valid update.

## Fix

1. A key column counts as joined if both statements restrict it to the same single value. Equal tuple IDs equate all columns. A collected array stands for its column.
2. `listArgumentsUsedUnlessNull` follows the function's `NULL` through strict operators, calls and casts. In `SET`, only that `NULL` counts as a constant, and in `WHERE` it rejects the row.
   A variable counts as the old value if its row is joined by the key.
3. Storing such a copy counts as an assignment to a subscript of the column.

## Rejected options

Ignoring the implicit `ELSE NULL` would let that `NULL` replace a customer's value. Keeping a variable's reads across an assignment to a subscript would exempt an unguarded constant field.

## Limits

By the code, a join by a unique expression such as `lower(ref)` is still no key join, and such a function's argument is still no read in the condition of `IF`.

## Cost

None was measured.

## Test

`TestOverwriteRuleAcceptsIndirectKeyJoins`, `TestOverwriteRuleAcceptsFunctionWithNullBranch` and `TestOverwriteRuleAcceptsEditedCopyAfterFieldTest` in internal/engine/execution.
