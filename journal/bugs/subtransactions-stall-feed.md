# A transaction with many subtransactions stalled the feed

**Found by** an independent model tester: after a loop of 1 million inserts with an `EXCEPTION` clause, an unrelated proposal waited 116 s for the feed.

**Cause.** PostgreSQL visits every subtransaction of a transaction for each block that it streams, and the blocks had 256 kB.

**Fix.** Blocks have 4 MiB, so there are 16 times fewer. On a loaded machine, that proposal landed 12 s after the loop's commit.

**Not done.** The time is still quadratic, so 4 million subtransactions should stall the feed as 1 million did. A new slot would skip the backlog, but its gap refuses every
rehearsed `drift none` proposal. A stream cannot change its block size, and a copy of the slot would have to decode the open transaction again.

A second attempt measured PostgreSQL 18's decoding alone, with `pg_logical_slot_peek_binary_changes` and one row for each subtransaction. Each figure is one run on a loaded machine.

| Block size | 250,000 rows: CPU time, peak memory | 1 million rows |
| --- | --- | --- |
| 4 MiB | 1.1 s, 123 MiB | 7.9 s, 416 MiB |
| 32 MiB | 0.9 s, 168 MiB | 4.6 s, 460 MiB |
| The whole transaction | 0.9 s, 168 MiB | 3.8 s, 607 MiB |

So the quadratic part is half of the time at a million. The block size is the only parameter that affects it, and the time is linear only if a block grows with its transaction. Every commit then waits behind
such a block, beside any large transaction. Growing it only for this kind of transaction needs a copied slot, and a switch between two streams without a gap. That was not built.

**Cost.** Beside a large transaction, `Sync` can wait for a block that is 16 times as long. The WAL sender holds up to 4 MiB of changes.

**Test.** `TestTransactionWithManySubtransactionsHasFewBlocks`, whose subtest is an expected failure.
