# A temporary table guarded rows that it did not hold

Found by an independent model tester.

## How it showed

`CREATE TEMP TABLE f AS SELECT id FROM accounts WHERE status = 'frozen'`, followed by
`UPDATE accounts SET status = 'frozen' FROM f WHERE parent_id = f.id`, replaced a status that a customer had given a child account.

## Cause

The test that filled a temporary table exempted every write whose code read that table, however it was joined.

## Fix

Each access records the equalities of its conditions. The test counts only if they cover a unique key of the written table, each column with the same
column of the tested rows, also through further joins. A generated identifier counts as a key, because the key of a partitioned table has further columns.

## Failed attempts

`isJoinedByKey` was not usable: a `DO` block does not know the origin of a temporary table's columns, and it knows only one key.
The first version refused an upsert from the temporary table, and a self-join through a second unique key.

## Second fix

Tests confirmed the overwrite in a table without a unique index, and through a renamed column in a `DO` block. No arbitrary column stands for a missing key any more.
Each access now records the names under which temporary tables store its columns.

## Limits

A variable that is equated with the key still counts as the key. Computed columns were fixed later: see bugs/overwrite-through-untested-keys.md.

## Cost

A constant in rows that are joined by a part of their key, or by an expression, is now compared with the rehearsal.
So is one in a table without a unique index, unless it is joined by `ctid` or a generated identifier.

## Test

`TestOverwriteRuleNeedsKeyJoinWithTestedRows` in internal/engine/execution.
Both cases of `TestOverwriteRuleCoversJoinWithoutKey` failed without the second fix.
