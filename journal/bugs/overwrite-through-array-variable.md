# An array variable exempted rows that its condition had not tested

Found by an independent model tester.

## How it showed

After `ids := ARRAY(SELECT parent_id ... WHERE amount = 100)`, `SET amount = 105 WHERE id = ANY (ids)` replaced a customer's value.

## Cause

Any use of the variable counted as a test of each written row.

## Fix

`recordArrayVariables` records the collected column. `selectsOtherRowsByArray` cancels the proof unless the write equates it with the same key. No attempt failed.

## Limits

By the code, keys that reach the write through `unnest`, `FOREACH` or a second variable are not followed.

## Cost

A write that selects its rows by an array of another column is now compared with the rehearsal.

## Test

`TestOverwriteRuleCoversUntestedKeysInArrayVariable` in internal/engine/execution.
