# Large deletes, joins and partitions

## The problem

Of the steps of `pgland-bench large-change`, `partitions` did not land at 200,000 rows, and `archive` did not land at 10 million. `purge` and `reference`
landed 10 million rows in 95 and 91 s, of which staging took 85 and 77 s. A cascade's rehearsal took five times its statement.

*Local* figures are from four cores of a machine with a load average of 70 to 160. They are CPU times from `perf`, attributed to statements by a pgx tracer, because
wall times there varied by a factor of two. *Dedicated* runs had 32 cores, three nodes and 42,000 writes/s. Every figure is from one run.

## Staging

| Cause | Change | Its own gain, locally |
| --- | --- | --- |
| A write with a join found its target rows through an index on the workspace. Each version needed an entry, and the truncation at each commit rebuilt the index and discarded the plans. | The source returns each target row's TID. `MERGE` and counter updates keep the index. | 17% of the time of filling and updating in `reference`, relative to the unchanged store |
| A cascade filled the workspace, joined it twice, deleted from it, and captured that in a trigger. | It is a projection with one `EXISTS` for each row. | Not measured alone |
| A comparison used the batches of 25 to 75 ms that protect a hot row. On a branch, the commit's truncation took 33 s of 101 s in all sessions. | Its batches take 400 ms. | Not measured alone |

With 1 million rows and two workers, the old and the new program ran at the same time on the same cores:

| CPU seconds | Comparison, before | After | Landing's ranges, before | After |
| --- | --- | --- | --- | --- |
| `purge` | 7.6 | 3.3 | 12.1 | 6.9 |
| `reference` | 22.3 | 10.9 | 22.6 | 19.4 |

The rehearsals took 16.9 and 10.5 s for `purge`, and 38.9 and 33.2 s for `reference`. The plain statements were not timed in that run.

Before these changes, a dedicated run of 2 million rows landed `purge` in 9.1 s and `reference` in 23.9 s. The backfills took 3.8 and 23.0 s, and that of `archive` 5.8 s.
A backfill deletes in place and has no check or effect. A landing also spends about 3 s before its first range, and stores the addends of each sum.

**Not built.** Half of what remains in `reference` is the `UPDATE` itself, at 8 to 12 µs a row with its trigger. A projection for any join would have to evaluate the source row by
row, which is quadratic without an index. Building the indexes of a fragment's origins after the ranges would move that work from eight sessions to one.

**Wrong guess.** I expected bad plans, because the workspace has no statistics. Each plan was linear, and the profile is flat.

## `archive`

In the failed run of 10 million rows, ordinary transactions stalled for 0.3 to 2.5 s about twice a minute, while the hot row stayed below 46 ms. Four of those stalls counted as an
[overload](overload.md), and each discarded the copy. Stalls of that length also ended by themselves with the triggers attached, and one of 2.5 s fell into the wait after their removal.
Only ordinary transactions extend files, and the disk was shared, so I suspect writeback instead of the triggers. That was not reproduced, and the detector was not changed.

A dedicated run of 2 million rows had no overload, but staging took 40 s and was slowed for customers eight times, while the host withheld 39 s of CPU time. Of a range's 39 ms, three sums took 11, the origins 7,
the copy 7 and the fill 5. The run was cancelled at 45 s. One million rows landed locally at 1,000 writes/s.

## Partitions

With 1 million rows in 100 partitions, a dedicated run failed all 44 fences in 45 s. Each took 4 to 7 ms for its locks and 7 ms for the repair, and was cancelled in `swap_tables`.
Locally, that function spent 3 ms on its checks, 3 ms on the marker columns, and at least 13 ms on 600 rows of `pg_class`. A fifth of the last was the session's own plan invalidation, and the rest was flat.

| Option | Result |
| --- | --- |
| Cheaper checks and marker columns | Estimated at 4 ms of 33. Not built. |
| Checks before the lock, under `SHARE UPDATE EXCLUSIVE` | Rejected: a customer who upgrades a lock on a table for which the fence waits would get a deadlock error. |
| Exchange first, and repair under the exchanged names | Rejected: every statement would need a second form, and the writes would meet the live table's triggers. |
| Exchange first, and undo that for the partitions with keys | Rejected: one invalidation discards the plans for all partitions. |
| **Exchange first, and let a worker repair while the fence waits for its lock** | Chosen, from 32 leaves on. The fence only requires that no log has an unseen entry. |

A dedicated run then landed at its third fence, in which `swap_tables` took 6.2 ms. The first fence passed its lock timeout, and the second found an unseen entry. The host withheld 71 s of CPU time from that run.
Its longest lock wait was between 42.5 and 51.3 ms, and customers' p99.9 rose to 120 ms, so it does not show that the limits hold. Locally, the worker's round took 16 to 33 ms against a lock timeout of 22 ms: none of six such fences
committed. The threshold of 32 leaves is an estimate.

Only the first range's partition got an early marker. The other 99 were marked one by one after the index builds, and the swap then waited 5 s for older snapshots.
They are now marked in one statement before the builds.

## A range that is reached after a failover

In two fault runs, a job sampled its sequence for 0.3 s within seconds of a change of leader, and customers reached the range 18 and 34 s later. The samples were not recorded, so
I infer that customers were still reconnecting. Such a job now waits up to 3 s for the sequence to move. The conflict was also found only at the swap, which would lose a whole long copy. Staging now tests for it every second.

The average rate since the rehearsal would need no wait. It includes the gaps of other landings, so each gap would enlarge the next.

## The clock transaction's snapshot

A soak reported a snapshot of 80 s for `pgland_shadow_clock`. The benchmark dated every snapshot by `xact_start`. That transaction begins with the staging, and has a snapshot
only while it waits for the landing's transaction, whose own ID already holds back vacuum. The benchmark now dates it by `query_start`.
