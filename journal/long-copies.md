# Copies of billions of rows

## The problem

A copy of 3 billion rows takes hours, and the job was built for seconds:

- Repairs began after the last range, so the logs grew with the copy. At 60,000 writes/s that is up to 540 million entries in 2.5 hours, with rows that a ledger appends repaired key by key.
- Its logs and progress were unlogged, so a crash or a failover repeated it.
- One snapshot counted both tables. A snapshot of more than about 3 s slows a hot row.
- The landing's deadline was one hour.
- A lost clock transaction, or rows for undo, also repeated it. Most tables have an `updated_at` trigger.

## Decisions

**One threshold.** A job of 20 million rows or more gets all of the following. A shorter one ends in about a minute, and is better off with unlogged tables and built indexes: see the table below.

**Passes, not concurrent repairs.** Ranges stop for each round. Running both at once needs an order between a round and every range in progress. With the barrier, a round just discards the keys that are not staged yet. Those include the rows above the last key, so the cursor then reads the last key again, and appended rows cost a range's time instead of a repair's. Each such repetition doubles the length of a pass, so it ends even if the table grows fast.

**Counting by range.** Inserts and deletes must be attributed to the counted or the uncounted side.

| Option | Result |
| --- | --- |
| Ranges of blocks | Rejected: an update moves a row between blocks without changing a count. |
| A keyed table of differences | Rejected: a third insert and a random index for customers. |
| The parity of a key's log entries | Rejected: a changed key looks like an update. |
| A sign in the key log, read by transaction ID | Built. Only a long copy's log has the column. |

The copy starts empty, so its triggers count it from the start. This check is weaker than a short job's in one way: both the count and the ranges read the key's index, so rows that a corrupt index hides can escape both.

**A new time.** The clock transaction cannot outlive its primary.

| Option | Result |
| --- | --- |
| Stage with a time in the future, which any later transaction precedes | Rejected. The swap must wait for that time, so it must be an underestimate. That protects the start of the copy, which is the cheap part to lose. |
| Run every range again, and store only the differences | Rejected: sums keep their addends by range, so it needs a repair's steps for each key. |
| Stage the written keys again | Built, for plans in which only triggers and defaults read the time. It also restores the rows for undo. |

A statement's `SET updated_at = now()` still repeats the copy. Telling it from `WHERE expires_at < now()` needs the position of the time in the operator tree.

## Measurements

A throwaway test called `Prepare` on one node in `/dev/shm`, with four cores of a busy machine, eight sessions, 1 GB of shared buffers and `max_wal_size` of 1.5 GB. The table has 102 bytes a row and two ordered indexes with 45. The change updates 200,000 rows. Each line is one run. The traffic is uniform: half updates, half appended rows.

| Rows | Copy | Writes/s | Time, s (the count) | WAL, MB | Copy, MB | Key log, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 5 million | Short | 0 | 11.5 | 714 | 730 | 0 |
| 5 million | Long | 0 | 13.4 (1.0) | 1,415 | 837 | 0 |
| 20 million | Long | 0 | 57.8 (5.1) | 5,772 | 3,333 | 0 |
| 5 million | Short | 5,000 | 13.3 | 1,258 | 746 | 3 |
| 5 million | Long | 5,000 | 18.8 (2.0) | 2,559 | 844 | 3 |
| 20 million | Long | 4,900 | 116.7 (5.1) | 17,411 | 3,339 | 4 after each of 8 passes, and 8 at the end |

The last run shared its cores with tests. Its WAL includes the customers' own, and checkpoints came as often as every 5 s, so page images probably make up the difference.

**A crash.** With 10 million rows, an `updated_at` trigger, 1 million changed rows and the same traffic, the node was killed at 24 s. The job continued at 39%, 3 s after the node was back. Staging the changed rows again took 20.6 s, or 21 µs a key. It was staged after 81 s, and landed. So a new time costs as much for one written row as copying seven, which is why it is limited to changes of a third of the rows. Near that limit it saves little or nothing.

**Under load.** `pgland-bench large-change --rows 2000000 --rate 42000 --hot-row-rate 1600 --steps live --no-checker` ran once on 32 cores of a contended host, with the threshold at 0 and passes of 2 s. It landed at its first attempt after 49.7 s, which is 25 µs a row. Customers' p99.9 rose from 8 to 80 ms, and so **failed the limit of 50 ms**, as short copies do at that load. No short copy ran beside it. A table that small has most of its written keys in every round, so this gives no slope, but the projection below does not hold at that load until it is measured there.

## Projection for 3 billion rows

These are computed from the two long runs without traffic. The table would have 443 GB.

| | Slope for each row | 3 billion rows |
| --- | --- | --- |
| Time | 2.96 µs, of which counting is 0.27 | 2.5 hours |
| Disk on each node and branch host | 166 bytes | 500 GB |
| WAL | 290 bytes | 870 GB, at 98 MB/s |

They are lower bounds:

- The slopes with traffic are 6.5 µs and 990 bytes of WAL, which give 5.4 hours and 3 TB. At that size nearly every repaired key is on a page that no checkpoint interval has written yet, so it costs at least one compressed page image.
- The data was in memory. A real table is read from disk once, and its key index twice.
- An index with random keys adds a read and a page image to most inserts.
- A branch host must replay that rate beside the customers' WAL. The pacer slows the copy while every host lags.
- Freeing the replaced files in small steps is slow, and precedes the rewrite: an abandoned copy's 3.3 GB were not gone after two minutes. That is the next limit.

## Wrong guesses

- Marking each unit as staged in memory made a comparison skip its second run, so it exempted every differing column. An existing test found that.
- An unlogged table that the change reads looked like a hole, because a crash empties it without a log entry. The rehearsal already refuses such a read.
- The tally sorted a shard again after each addition, which is every pass here. It now merges.

## Not built: a standing copy

A long copy without a change is most of one: it is logged, repaired, trimmed and counted. What remains:

1. A job that belongs to a table instead of a proposal, with an identity plan, a lease of its own and an owner role instead of a proposal's.
2. A landing takes that job's copy and log for itself. It stages only the keys that its statements select, and records them as `restaging.go` does. A refusal repairs those keys with the identity plan.
3. Selecting those keys still scans the table unless the condition has an index, and sums over unchanged rows need every range.
4. After the swap and its barrier, the replaced files become the copy, by repairing the recorded keys and the log since the last round. They need the marker column and the count triggers.
5. A detached trigger, a migration or an overload invalidates it.
