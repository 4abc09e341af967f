# A deleted row returned if the rehearsal had not listed its key

Found by reading the code.

## How it showed

A customer deleted a member, and `INSERT ... WHERE NOT EXISTS` inserted it again, because `email` had no unique index. In a table of 300,000 rows, an upsert restored a deleted key that entered its source after the rehearsal.

## Cause

Only unique indexes were keys. A list of the rows that the rehearsal had read counted as complete, although the landing can search for other keys.

## Fix

- The columns of each search that can precede an insert are a key. No syntax tells `NOT EXISTS` from a running total in a function, so the rehearsal does: if it inserts values that the search finds, the columns are no key.
- A list of the read rows stores its filter. A key outside it must be provably new, as for a table without a list.
- The limit of a list grows by four rows for each row that the rehearsal read. An upsert of a whole table therefore lists that table, which also ends its false refusal for a new `uuid`.

## What remains

- An insert without a search into a table without a unique key. Nothing identifies the row.
- A search without a unique key over more rows than the limit, under row security, in dynamic SQL, or without any column. Refusing each unlisted value would refuse every idempotent credit of a large ledger after one new account.
- An unread unique key of a large table, if the insert is unconditional. Refusing it would refuse each plain insert into a large table whose source has gained a row.

An exact answer needs the keys that were deleted since the rehearsal. The change feed has only the replica identity, loses its history at a change of leader, and lags behind a `direct` landing.

## Cost

An upsert into a large table is refused for an old key that begins to match, unless the table is listed whole. A list takes 8 bytes of evidence for each key.
[The corpus](../overwrite-by-values.md#the-corpus-after-searches-became-keys) has the measurements.

## Test

`deleted_rows_without_a_key.txtar` and `unread_keys_of_large_table.txtar` of `TestCases` in internal/engine/overwrite, `TestStagedInsertOfADeletedRowWithoutAUniqueKeyIsRefused` in internal/engine/shadow,
and the property tests, which now insert into their table without a key.
