# A transaction with many subtransactions stalled the feed

**Found by** an independent model tester: after a loop of 1 million inserts with an `EXCEPTION` clause, an unrelated proposal waited 116 s for the feed.

**Cause.** PostgreSQL visits every subtransaction of a transaction for each block that it streams, and the blocks had 256 kB.

**Fix.** Blocks have 4 MiB, so there are 16 times fewer. On a loaded machine, that proposal landed 12 s after the loop's commit.

**Not done.** The time is still quadratic, so 4 million subtransactions should stall the feed as 1 million did. A new slot would skip the backlog, but its gap refuses every
rehearsed `drift none` proposal. A stream cannot change its block size, and a copy of the slot would have to decode the open transaction again.

**Cost.** Beside a large transaction, `Sync` can wait for a block that is 16 times as long. The WAL sender holds up to 4 MiB of changes.

**Test.** `TestTransactionWithManySubtransactionsHasFewBlocks`, whose subtest is an expected failure.
