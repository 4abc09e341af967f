# Conveying a swap to logical replication

## The problem

A swap exchanges files, so the WAL has no row change of the live table. Every table in a user's publication was therefore an obstacle, and a company with change data capture could land no large change atomically.

The rewrite for polling consumers already updates each changed row once after the swap, with the same values. An `UPDATE` message has the whole new row, so that conveys the change, with four exceptions.

## Options

| Option | Result |
| --- | --- |
| Emit the changed rows as logical messages in the swap's transaction | Rejected. No stock subscriber applies messages, and the transaction would be as long as the change. |
| Publish the copy under the live table's name while it is staged | Rejected. Subscribers would get rows of a proposal that can still be refused. |
| The rewrite, behind a declaration | Built. A consumer loses atomicity, so an administrator must accept that for each publication. |

## What an unchanged `UPDATE` does not convey

**Out-of-line values.** The first idea was to make the rewrite detoast them. That is unsound: a customer who changes the row's key before the rewrite moves the row out of the queue's reach, and the subscriber keeps the old value for ever. A customer's ordinary update also gives the subscriber new inline columns beside the old large one, which can violate its `CHECK` constraint and stop replication. A `BEFORE UPDATE` trigger that detoasts each row's first version after the swap would solve both. It would have to outlive the job's other attachments, survive migrations, and make customers rewrite large documents. It was not built.

Such values are excluded instead, by observed sizes. The exact test, `pg_column_toast_chunk_id` on the copy, needs the key index, which is built after the ranges. Neither `RETURNING` nor a trigger's `WHEN` sees the stored form. Declining every large row would decline a status change in any table that has one document. The guard uses the toaster's order: it moves the largest value first, so a value moves only if the row is too large when every other movable value is cut to its size. On 24 random layouts around the threshold, 13 values were out of line and all were declined. Of the 11 inline ones, 7 were accepted.

**Unique values.** Rows arrive in any order, and a customer can take a freed value first. If no changed row had an entry before, the subscriber's entries are a subset of the primary's at every position of the stream. That admits the common backfill of a new unique column, and excludes changes of the replica identity. Row filters can name only those columns, so they needed no rule.

**`REPLICA IDENTITY FULL`.** The old row in the message is the swapped one. A subscriber with a key ignores that, but one without finds no row, and other consumers compute differences from it. Excluded.

**Inserts and deletes.** Excluded, unless the inserts are made in place.

A second swap could move a value of the first out of line before its rewrite. It also held the table's claim, which would have delayed the subscribers for as long as it staged. It now waits.

## Evidence

A PostgreSQL subscriber with a column list, a row filter and a partitioned root equals the table after a swap under updates, key changes, deletes and inserts. It also does after a crash of the publisher in the middle of the rewrite. Both tests are in `internal/engine/shadow/publications_test.go`. No other consumer was tested.
