# Relative updates and guarded backfills were refused in new rows

Found by an independent model tester, and the first case by reading the code.

## How it showed

After a customer's insert, `overwrite` refused a relative update that followed `SET search_path`, if several schemas had the table's name. It also refused
a backfill guarded by `IS NULL` that went by `ctid`, assigned a field of a `%ROWTYPE` variable, or whose table had a `to_tsvector` trigger or one with `SELECT now() INTO`.

## Cause

The analysis classified these writes as blind, and a blind write needs a counterpart in the rehearsal.

## Fix

A further analysis resolves names by a top-level `SET search_path`, unless other code can change the path. It parses such a variable of a `DO` block or a stored function as a record.
`WHERE CURRENT OF` has the reads of its cursor's condition, and of the fetched fields that the code uses.
`ctid` counts as a key. A trigger's `INTO` is classified
by its value, and a column that every update computes from other columns is derived. A guard also covers what a trigger makes of the new value.

Another tester's loop over `pg_tables` had the guard in dynamic SQL whose table comes from a query. Such a text is now parsed with a placeholder for each quoted name.
A column is exempt if all hidden SQL of the statement is of that kind, and each update assigns and reads it.

The corpus showed the refusal for `SET tax = compute_tax(subtotal, region)`. A call now follows from current data if each result of the function does, given its arguments.

The test also showed a miss after dynamic SQL had set the path. Dynamic SQL whose strings name `search_path` now counts as changing it.

## Failed attempts

Treating every ambiguous name after hidden code as hidden would have refused relative updates beside a dynamic audit trigger.

The first version for computed names still took that column from the rehearsal's trace, so only the landing recorded it. The property test found a refusal without any customer.

It also took a test for `NULL` for a read, although the column can be `NOT NULL`. Ignoring each condition with `IS NOT NULL` left `NOT (amount IS NULL)` and `CASE`, and refused
`amount IS NOT NULL AND amount < 0`. The column now counts as `NOT NULL`, and only an `IS NULL` that must be true is a guard.

The first version for functions accepted constant arguments. An independent model tester replaced a deposit by `to_minor_units(1.05, 'USD')`.

## Cost

One more analysis for such a file.

A relative update after `SET search_path`, in a file that also has hidden writes, is still refused in a new row. So is a dynamic backfill that inserts the name with `%s`, or whose updates assign different columns.

## Test

`TestOverwriteRuleFollowsSearchPath`, `TestOverwriteRulePassesGuardedBackfills`, `TestOverwriteRuleFollowsDataThroughFunctions`, `TestOverwriteRuleProvesGuardsUnderComputedTableNames` and `TestOverwriteRulePassesCursorAndRowTypeGuards` in internal/engine/execution.
