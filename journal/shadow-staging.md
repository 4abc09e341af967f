# Staging and repair

## How a key's result is computed

| Option | Outcome |
| --- | --- |
| Rewrite the UPDATE as `INSERT ... SELECT` into the copy | Not built. It is the cheapest, but row triggers, generated columns and assignment casts would need emulating, and the reference table has an `updated_at` trigger. |
| Copy everything, then run the statement on the copy | Not built. Every row and index entry is written and logged twice. |
| Copy a batch into a temporary table with the same checks and triggers, run the statement there, store the result | Chosen. PostgreSQL supplies the semantics, and a repair is the same code with other keys. |

## The roofline

One session, 1 million accounts with two indexes and the `updated_at` trigger, on an idle 8-core machine. Each time is the range of three runs.

| Work | µs a row | WAL bytes a row |
| --- | --- | --- |
| Plain UPDATE after a checkpoint | 6.5 to 7.1 | 480 |
| Fill the temporary table | 0.45 to 0.53 | 0 |
| Statement and trigger on it | 2.0 to 2.8 | 0 |
| Store into a copy with its indexes (first design) | 2.8 to 4.0 | 253 |
| Store into the heap alone (chosen) | 0.8 to 1.1 | 120 |
| Build both indexes, with `wal_compression = lz4` (chosen) | 0.68 to 0.73 | 16 |
| Store by binary `COPY` out and in | 1.7 to 2.0 | 67 |
| Store unlogged, then `SET LOGGED` | 1.3 to 1.9 | 120 |
| A view with `INSTEAD OF` triggers, for fill and statement | 1.7 to 3.0 | 0 |
| `INSERT ... SELECT` with the expression inlined, for everything but the indexes | 0.9 to 1.2 | 120 |

The floor for a logged copy is the last line plus the index build, 1.7 µs. Staging needs about 4.5 µs, plus 0.9 for the check and the key hashes, and writes 136 bytes of WAL in one record where the plain UPDATE writes 480.

- Building the indexes afterwards had been rejected because `CREATE INDEX` holds a snapshot. It does, for about a second at 3 million rows, so it is limited to 20 million. Together with vacuuming during staging and a constant `now()`, it took staging 3 million rows from 30 s to 19 s on a loaded 8-core machine. Their gains were not separated there; the table has that of the indexes alone.
- `COPY` would save another 40% of the WAL, but doubles the store's CPU time and passes every row through the pgland server, whose memory would then depend on the rows' width. Not built.
- `SET LOGGED` inserts row by row in one long transaction, so it gains nothing.
- The view gains little, and cannot have `WHEN` conditions.
- Inlining straight into the copy would need its own assignment casts, constraints and generated columns. Inlining into the temporary table does not: see below.

## Rehearsing in parts

The rehearsal was one transaction with a capture trigger: 80 s for 2 million rows on 8 cores, beside 36 s for the landing. It now starts as before, and after 0.5 s is abandoned if the planner expects many writes and the change decomposes. The staging code then runs on the branch with no store, and the real statements run for about a thousand keys. That took 5 s. Deciding up front by `EXPLAIN` would have cost every small proposal time on a cold branch.

## Disk space

A limit on the copies' size did not keep a cold update of 10 million rows from filling a disk that four nodes shared. Reserving space with a filler table would itself write WAL and fill the standbys. A superuser's function can run a program, on a standby too if it copies *to* the program and reads a file back. `df` failed wherever PostgreSQL could not enter a parent of its data directory; `stat -f` does not need to.

## Which keys changed

The change feed gives commit order, but a re-read needs visibility, and the fence would wait for decoding. A trigger writes the transaction ID and the key to an unlogged table instead. A round reads the entries that the previous round's snapshot could not see, so nothing is deleted and no order matters. A crash empties the table; a sentinel row reveals that at the swap.

Row counts must survive repairs for the drift limit. They are a sorted array of key hashes, 8 bytes a row, with a map of overrides. A repair sets a key's count and never adds to it, so a fence that rolls back needs no undo.

An outdated staged row can hold a unique value that a customer has moved. Skipping the conflict would drop a row. The batch instead evicts every logged key and runs again.

## Measurements of the first design

`pgland-bench large-change --no-checker`, 32 cores, three database nodes and a branch host on one disk. Each is one run. Lock waits are attributed by the checker's sampler.

| Rows, target rate | Step | Time | Customers' writes/s | Hot row/s | Longest latency |
| --- | --- | --- | --- | --- | --- |
| 1 million, 30,000/s | no change | | 29,278 | 2,500 | 0.23 s |
| | shadow, live rows | 5.3 s | 29,076 | 2,477 | 0.27 s |
| | shadow, cold rows in a table of 2.2 million | 12.5 s | 29,254 | 2,499 | 0.20 s |
| | backfill, 8 sessions, not throttled | 6.1 s | 20,910 | 2,501 | 2.0 s |
| | plain UPDATE | 11.9 s | 85 | 4 | timed out |
| 10 million, 25,000/s | no change | | 24,399 | 2,083 | 0.43 s |
| | shadow, live rows | 152.6 s | 21,853 | 2,083 | 18.5 s |
| 10 million, 25,000/s, second run | no change | | 18,072 | 2,084 | 2.8 s |
| | shadow, deletion of cold rows | 41.4 s | 24,077 | 2,083 | 10.6 s |
| | backfill of live rows, not throttled | 88.7 s | 12,556 | 2,083 | 18.6 s |

The longest wait on a landing was between 17.5 and 55.8 ms in the first run, and between 21.0 and 44.0 ms in the second, with a leader's peak memory of 620 MB. In the third it was between 4.1 and 25.7 ms. The rows were verified at 1 million; both larger runs ended before their final verification.

## What failed in those runs

- The throttle cut the pace at every probe while one slow commit stayed in its median. Workers were idle in about half of the samples. It now cuts once for each set of samples. The 1-million-row run was before that change, and its gain alone is not measured.
- At 10 million rows time did not grow linearly. Commits stalled for seconds with no lock wait on the landing, probably on the shared disk, and the throttle slowed staging for it. The swap took 21 attempts; those that were seen ended in a lock timeout, because the table's lock needs every open transaction on it to end within 15 ms.
- In that run the following update of 10 million cold rows started again once, for an unrecorded cause, and then filled the 79 GB disk that the nodes shared. Customers got errors, and the rows of that run were not verified. A size limit is no substitute for knowing the free space, which PostgreSQL does not report.
- The rehearsal of 10 million rows took 368 s, in one transaction with a capture trigger. It is the slowest part.
- An ordinary `CREATE INDEX CONCURRENTLY` that fails fires no event trigger and leaves an index, so the schema version alone does not protect the swap.

## Tuning on 32 cores

Each is a single run.

| Step | Result |
| --- | --- |
| 3 million rows at 25,000 writes/s, branch host on the primary's disk | 20.0 s, with commits stalled for up to 3 s. The backfill took 14.2 s. |
| The branch host's files in memory | 9.0 s and no stall; the backfill 10.3 s. The host's snapshots of three more replicas of the copy had saturated the disk. |
| 16 workers | 7.8 s, half of them throttled or waiting for a lock in the store; a backfill in 16 sessions 13.4 s. The rehearsal exceeded the branch's `max_connections` and fell back to one transaction, so it now has at most 8. |
| 43,000 writes/s | Customers fell 1 s behind and the hot row to 72%, while commit latency stayed flat and the throttle did nothing. |
| Batches of 25 ms, and a throttle on the number of active sessions, together | At most 0.2 s behind, and the hot row at 82%. At 25,000 writes/s, 7.6 s. |

I had suspected the truncation of temporary tables at each commit, because workers were seen in `submit_bio_wait`. It was under a tenth of their time.

Half of the backfill's time was reached only in a comparison between two runs: 23.6 s against 79.2 s. Within one run the ratios were 0.88, 0.76 and 0.54 at 1, 3 and 10 million rows, and 0.59 against the plain UPDATE. A backfill in 8 sessions is as parallel as staging, and under load a row costs it 27 µs against 12 to 15, to which the indexes, the repairs and two fences add a third. The backfill loses at 10 million rows, probably to full-page writes and the change feed.

At 43,000 writes/s the hot row is near its limit without any landing, because six sessions pass its lock along. The key log's trigger runs while that lock is held, which is the probable cause of the remaining loss. Logging nothing for known hot keys, and repairing them in every round, was not tried.

Two faults showed only at 10 million rows:

- Commits stalled for 1.4 to 3.8 s in the first repair after staging. It ran on all workers after the throttle had stopped, on pages that were no longer cached, and presumably logged each of them whole. It is now throttled, and staging sessions compress their page images.
- The checker reported a wait of 685 ms on a relation lock. I blamed the cleanup: `DROP INDEX` of the guard deletes a file, and such a commit is flushed with its locks held, whatever `synchronous_commit` is. A fault run had 57 to 65 ms in that phase. The guard now moves back to the replaced table and is dropped with it. A run on 8 cores then reported 944 ms, after its load had stopped: the checker's own scan of every relation waited for the drop of the replaced tables. The first report also named a new session, so it was probably the same, but that run did not record the statement. The benchmark now keeps the load running until the cleanup has ended. The same 10-million-row update and deletion, on 8 cores at 1,500 writes/s, then passed the checker with a longest wait of 16 to 25 ms. That machine's compressing file system still stalled commits for up to 4.6 s.

## Projections, repairs and the throttle

The profile on an 8-core virtual machine, 1 million accounts in batches of 5,000, one run:

| Step | µs a row | With a projection |
| --- | --- | --- |
| Find the range's end | 0.34 | the same |
| Fill the temporary table | 0.74 | 0.96, with the expressions |
| UPDATE, its trigger, and the capture of its keys | 3.98 | only the keys |
| Check, key hashes | 0.86 | the same |
| Store | 0.93 | the same |
| Commit, which truncates | 0.54 | not measured |
| Vacuum and both indexes | 0.59 | the same |

Half was the UPDATE. A *projection* applies a plain UPDATE or DELETE while the temporary table is filled, so PostgreSQL still supplies casts, constraints and generated columns. The only trigger that it accepts is one whose body sets columns to `now()`. The mirror keeps running the real statement and trigger, and the two are compared. Storing the projection directly takes 1.38 µs, which is the floor for the first five lines.

Three more changes went in with it, and were not measured alone:

- A repair updates the staged row. Deleting and inserting it wrote every index, in two passes. Tables with a second unique index keep the old way.
- Index builds use zstd. With lz4, one of 10 million rows stalled commits for 1.8 s on machines that are 2 ms apart. A build cannot be throttled otherwise. One later run on 32 cores still had commits stall at the end of a build.
- The throttle tolerates 15 ms of commit latency instead of 5, and watches the rate of transaction IDs.

The old throttle was wrong in both directions. With a small pool of connections customers lost 11% while latency stayed within its limit. With three nodes on 8 cores it held staging at 100,000 rows/s, although customers were only 10 ms late. I suspected the temporary tables' truncation again: 400,000 rows/s through them left a commit's latency at 0.86 ms, and storing them raised it to 1.9 ms.

A rate needs a baseline, and demand changes. If a deficit outlasts a second at the slowest pace, the measured rate becomes the baseline. My first version subtracted two standard errors each time, and so gave away 6% in one landing.

| 10 million live rows, one run each | Before | After |
| --- | --- | --- |
| 32 cores, 25,000 writes/s: time, and its share of the faster baseline | 43.0 s, 0.59 | 27.3 s, 0.31 |
| Another run, with the checker and no baseline | 23.6 s | 28.0 s |
| Customers' longest latency in those two | 3.8 and 1.5 s | 0.20 and 1.5 s |
| Separate 8-core machines: staging, at 12,000 and then 10,000 writes/s | 94 s | 49 to 56 s |
| Repairs after staging there | 10 s | 2 s |

On the separate machines WAL is the limit, not CPU time: each commit crosses the network behind the staged rows. Before these changes a backfill took 433 s there, and a plain UPDATE 93 s. They sustain just under 20,000 writes/s without a landing. At that rate transactions did not drain within a fence's deadline, and the landing was refused after 49 attempts. At 10,000 writes/s it took 11 attempts. One fence spent 5.6 ms on its lock, 3.7 on snapshots, 5 on the repair, 12 on round trips and the standbys, and 3 on the swap. The standbys' check now runs beside the repair, which alone did not help: the next landing took 17 attempts. The primary's check then moved behind the repair, and that repair stopped rewriting rows that the mirror had right. The three landings after that took 2, 2 and 1.

The checker ran twice on those machines, and found no violation. The first time, with a live update, a cold update and a deletion in 27 attempts, it could not decide 25 waits. The largest upper bound was 68 ms, from a gap of 45 ms between samples in which the landing was runnable and had no CPU. The second time, with the two cold changes, it decided all. Neither run had a wait like that of 685 ms, which supports its attribution to the checker's own scan. That scan starts after the load has stopped and waited for the replaced tables to be dropped, so no customer was involved; the old run cannot prove it.

At 43,000 writes/s the hot row had 82% before, and then 89% and 75%. It loses a fifth in the first two seconds, until the throttle has reacted, and a third or more while the mirror runs. The first landing needed 5 attempts. The second needed 15, although it had the shorter fence; whether that change or the machine was the cause is not known. I had blamed the log's trigger. Alone, five sessions update one row 14,000 to 20,000 times a second, 13,000 times with the trigger, and 12,000 times beside staging's short transactions, so neither explains a limit of 3,500. Passing the row's lock between processes on a busy machine probably does. Not tried: a cheaper mirror from the projection.

At 1 million rows the ratio is 0.82. Creating the objects, two fences and two barriers take about 0.9 s, and the whole backfill takes 3.3 s.

## An unlogged sequence after a promotion

The mirror's state was an unlogged sequence, so that a crash would turn the mirror off. PostgreSQL 17.10 does not flush such a sequence's initial fork in replay. After a failover the trigger failed every write to the table with "bad magic number in sequence". The fault tests had run on 18. The sequence is now logged, and a state without its unlogged row stops the mirror.

## Faults that similar tools shipped

| Kind | Test |
| --- | --- |
| A commit is logged but not yet visible | `TestCommitThatIsNotYetVisibleIsRepaired` |
| A slot that is recreated leaves a gap | `TestFailoverIsAGapAndChangesTheTimeline` |
| A stuck slot fills the disk | `TestSlotIsDroppedPastTheWALLimit` |
| Unchanged TOAST values, leaf partitions' names, rows that share an LSN | `TestChanges`, `TestLandingEqualsSerialExecution` |
| `REPLICA IDENTITY FULL` is taken for a key | `TestFullReplicaIdentityIsNoKey` |
| Publishing breaks customers' updates | `TestCustomersStatementsKeepWorking`, `TestReplicaIdentityWithAGeneratedColumnKeepsWritesWorking` |
| Views, sequences and triggers are lost in a swap | `TestSwapChangesNoDefinition` |
| The copy's foreign keys block customers | `TestLandingEqualsSerialExecution`, which deletes parents of staged rows |
| A publication of all tables captures the copy | `TestOtherSubscribersCannotDiverge` |
| Unique conflicts drop rows, and a backfill chases inserts | `TestMovingUniqueValuesAndNewRowsDuringStaging` |
| Replay drops a newer change | `TestNoWriteIsLostAndNoReaderSeesHalfUnderLoad` |

## In place or by copy, for cold rows

On 8 cores at 3,000 writes/s, alternating, an update of all 1 million ledger rows took 6.1, 4.5 and 5.0 s by copy, and 26.8, 36.3 and 32.8 s in place. In place a row costs about 30 µs, for the capture trigger, and on 32 cores the open transaction cut a hot row of 2,083 writes/s to 92%. A copy costs 2.5 to 5 µs for each row of the table. The rule prefers the copy from about 3% of a table, below the break-even point, because it holds no long transaction. For 30,000 rows of 3 million it chose `optimistic`, which took 1.1 s.
