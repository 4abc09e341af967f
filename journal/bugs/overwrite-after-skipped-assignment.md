# A skipped assignment wrote NULL over a customer's value

Found by a test for the report of an independent model tester.

## How it showed

`IF r.currency = 'EUR' THEN v := r.amount; END IF; UPDATE ... SET amount = v` passed the overwrite rule, and wrote `NULL` in other rows.

## Cause

`assignVariables` gave the variable the source of its only assignment, also after that branch had ended.

## Fix

After the branch, `widenConditionalVariables` describes the variable as the constant `NULL` or current data, like a `CASE` without `ELSE`.
A first attempt made the source unknown. That refused `coalesce(v, amount)` in a new row, so `classifyCoalesce` now takes the source of the fallback.

## Limits

By the code, a value from an earlier iteration still counts as current data. So does `NULL` after a loop without iterations or an assignment that an exception skips.

## Cost

Such a `NULL`, and an expression over such a variable, are now compared with the rehearsal.

## Test

`TestOverwriteRuleCoversNullAfterSkippedAssignment` in internal/engine/execution.
