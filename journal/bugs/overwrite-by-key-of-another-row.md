# A deleted key returned beside the write of another row

Found by an independent model tester.

## How it showed

- Under `UNIQUE (team_id, user_id) WHERE deleted_at IS NULL`, a file purged or updated soft-deleted rows, and its upsert then restored a member whom a customer had removed.
- A list with two unique keys was rewritten in another order, by `DELETE` and `INSERT` or by an upsert. An address that a customer had deleted returned at another position.

## Cause

A key passed if the execution had written any row with those values, also one outside the index. An insert that was paired with a delete, and an update, were not compared with the listed keys.

## Fix

The analysis translates the index's predicate into a filter, and only a row that matches it releases its key. For another predicate, or an index of one partition, the rehearsal must have written and inserted that same key.
A listed key that a paired insert or an update assigns is a violation until the execution writes the row that had it, so an exchange of keys passes in any order. `shadow` reports which unique keys have a live row, instead of whether any has.

## Failed attempts

None was built. Counting only writes that change a column of the predicate would miss the purge.

## Cost

Under a predicate such as `length(state) = 6`, a file that closes a row and inserts its successor is refused for a row that begins to match.

## Test

`deleted_keys_beside_other_writes.txtar` of `TestCases` in internal/engine/overwrite, and `TestStagedReplacementCannotRestoreAnotherDeletedKey` in internal/engine/shadow.
