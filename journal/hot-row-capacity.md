# A hot row that falls seconds behind

## Problem

On 32 cores at 60,000 writes/s, `pgland-bench run hot-row` at 154f3cf gave the row 3,800 to 4,200 of its 5,000 writes/s, and a p99.9 of 8.7 to 10 s.

## The wrong guess: the savepoint

A fence locked its rows and then updated them in a savepoint, which creates a multixact ([customer-errors.md](customer-errors.md)). Three earlier
runs without that savepoint had kept 97% of the rate. That did not repeat. Both builds below lack the waits for row queues, and they alternated.

| Hot row's writes/s | No landing | With the savepoint | Without it |
| --- | --- | --- | --- |
| Six saturating pgbench clients and 8 landings a second, on 6 shared cores, in windows of 2.5 s | 6,815, 7,695, 7,028, 8,235 | 5,877, 8,056, 5,752, 7,268 | 6,760, 6,268, 6,444, 6,604 |
| `run hot-row` for 14 s on 32 cores | 3,361 to 4,414, in the first 3 s | 4,149, 4,653, 4,401 | 4,353, 4,698, 4,239 |

Twenty landings created 20 to 28 multixacts, so customers' updates do not propagate them. On 32 cores the rate followed the contention of the
machine's host, and not the build. **The row was below 5,000 writes/s before any proposal**, in all six runs. A backlog then grows for as long as the run lasts,
and the waits below made the runs long.

The defence against `XX000` therefore stays. Outside a try, the savepoint now contains the locks instead of the work, and is released. That gives the same two transaction IDs. The rows get the
top-level ID, as in psql, and an error or a cancellation releases the locks without waiting for the server's `ROLLBACK`.

## Capacity

`register_write` was only the condition of an `AFTER ROW` trigger, so it queued the gate's ticket under the row's lock. The figures are saturated writes/s of six
pgbench clients, in six alternating rounds of 1 s on 6 shared cores. The table has a `BEFORE UPDATE` trigger, as the benchmark's has.

| Triggers | Rounds | Median |
| --- | --- | --- |
| None | 13,342, 18,308, 16,735, 13,955, 17,421, 8,306 | 15,300 |
| The row trigger | 9,650, 8,139, 11,354, 8,582, 9,392, 5,624 | 9,000 |
| **Also a `BEFORE UPDATE` statement trigger (chosen)** | 14,014, 12,028, 13,045, 9,827, 11,520, 7,185 | 11,800 |
| The same, and only built-in functions in the row trigger's condition | 15,458, 9,387, 8,829, 7,691, 6,069, 6,047 | 8,300 |
| Only the statement trigger | 16,933, 12,746, 11,439, 12,666, 6,578, 9,779 | 12,100 |

The chosen variant gained 15 to 48% in each round. It leaves the row trigger as it was, so the gate still covers logical replication, and statements that name a parent table. Those gain nothing.
The last variant would need a trigger on every parent, and a catalog write in each landing to enable capture.

The costs are one more function call in each `UPDATE`, whose CPU time I did not measure, and one more lock in each `DROP TABLE`. The row still lacks a quarter of plain PostgreSQL's rate, probably
for `pass_gate`, which must run at the commit.

### On 32 cores

`pgland-bench scorecard --parts capacity,hot-row --rate 36000 --deadline 12s` adds overlapping reports of 5 s. "After" has the statement trigger and the single wait below, but not yet the corrected usual state. The runs alternated.

| | Before | After |
| --- | --- | --- |
| Hot row's saturated writes/s (pgland not installed: 2,867 to 4,641) | 2,913, 2,860, 3,275 | 4,282, 4,244, 3,358 |
| All saturated writes/s (not installed: 58,638 to 62,162) | 57,461, 62,144, 55,426 | 52,880, 55,692, 57,984 |
| Hot row's p99.9 with proposals, ms (5 to 21 in the 5 s before) | **927, 1,055, 1,129** | **844, 930, 673** |

The first line scatters too much to prove a gain, and the second may show the added call's cost. **P5 is still missed.** In all six runs the row fell behind 15 to 19 s after the load began. No period without proposals
covered that time, so the proposals' share is not known. One run on 6 cores with no proposal at all, at 2,700 writes/s of the row, had a peak of 508 ms
at the same 15 to 18 s, and smaller ones about 9 s before and after. The load's one-second transaction, which repeats every 10 s, makes the reports' snapshots older.

## Waits

Each transaction of a landing, including its warm-up and its dry run, waited up to a second for the row queues to reach their usual length ([bugs/hot-row-backlog.md](bugs/hot-row-backlog.md)). Long transactions also waited for old writers.
Both waits are deleted. The queue's length is one more condition of the single wait that follows a charged fence.

That wait too ran into its limit, because the usual state [came from the idle time before the load](overload.md#the-usual-state).
