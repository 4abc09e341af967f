# Fitting a live credit's last repair into a fence

## The problem

At 42,000 writes/s, no credit of live accounts had a verdict ([shadow-last-fence](shadow-last-fence.md)). Customers write about 14 distinct accounts a millisecond, and the watchdog interrupts after 30 ms.

*Dedicated* figures are single runs of `pgland-bench large-change --rows 1000000 --rate 42000 --hot-row-rate 1600 --no-checker` on 32 cores with three nodes. A tracer added a statement after each of the landing's. *Local* ones had eight cores of a machine with a load average of 80 to 130.

## Other designs

All were rejected by computation, and none was built.

| Design | Why not |
| --- | --- |
| Apply a relative change to the last keys after the swap. | The checks' sums need those keys before the commit, and one session takes 0.1 ms for each of 350. |
| Keep the copy current from customers' triggers. | That is the mirror. It takes about 1 ms a row under row locks, and does not maintain the sums. |
| A second set of workers repairs during the drain. | The second pass still has the fixed cost, and as many keys for each worker as one pass with both sets. |
| Parts list their own keys. | It saves 1.5 ms, and uneven hash classes lose half of that. |
| One state row for all four sums. | About 2 ms, but an error in an addend could no longer name its check. |
| Do not lock the ledger. | The drain would take about 4 ms instead of 7. A consumer that polls by time is then safe only if the landing's own transaction began at the staged time, which needs one idle session for each try. This is the largest remaining gain. |

A profile of the workers was flat, with no function above 6%. A part has about 25 statements and 6 ms of fixed cost, so I shortened each phase.

## What was built

| Change | Its own gain |
| --- | --- |
| Parts omit `verify_job`, and begin before the fence. A round's statements are all prepared, and the locking round clears its workspaces later. | 0.9, 0.4 and 0.3 ms for a part, locally |
| A search for a busy row reads the index backwards and stops at the first visible version. Reports keep thousands of dead ones. | Not measured alone |
| A repaired key has one row for each sum, which is replaced only if it changes. | None that local runs could show: 2.8 ms for 16 keys, against 2.6 ms |
| Up to 16 parts instead of 8 | A mean part of 10.3 ms instead of 12.8, and a slowest one of 14.0 instead of 17.0 |
| The fence starts after a short round. | Not measured alone |
| The watchdog only terminates, and does not cancel, the swap's last statements. | Not measured alone. Each fence that landed a credit took 35 to 42 ms from its lock request to its reply. |
| The drain is observed by transaction IDs, after one reading of `pg_locks`. | Not measured alone |
| A late drain cancels the fence, which is repeated from a savepoint. | Such a fence took 12 to 21 ms instead of 23 to 35, and the next came after 0.5 s instead of 1 to 3.5 s. The time to the verdict did not fall. |
| The fence keeps its first table while it retries the second for 2 ms. | Not measured. Three fences had failed 2 ms after their last part, and I infer that a worker had not yet released the second table. |

## Results

A fence that landed, in ms from its request: drained at 6, listed at 9 (313 keys), parts done at 19, locked at 20, committed at 35. A fence that was locked after 22 ms never landed.

| Build | 10,000 rows | 25,000 rows | 100,000 rows | Others |
| --- | --- | --- | --- | --- |
| The first three changes, with 8 or 16 workers | | No verdict in 30 s, twice | | All rows: no fence in 50 s |
| The first six | 14.4 s, 4 fences | 18.2 s, 3 fences | No verdict in 30 s | The scorecard's credit: 14.4 s. All rows: no fence in 50 s. |
| The first eight | 20.6 s, 7 fences | 19.4 s, 3 fences | No verdict in 40 s, short of CPU time | 25,000 rows with earlier deadlock checks: no verdict in 30 s |

The last change, and these two, were made after the last run:

- In that run every locking round had 8 parts, presumably because 16 did not shorten the ordinary rounds. Locking rounds with 14 to 16 parts had been 2 ms faster, so a job now keeps them unless its rounds get a quarter longer.
- Two fences ran without a locking round because one part had been slow, and had 500 keys to repair alone. The round is now used whenever its parts are faster than one session.

## What remains

- The swap's own statements take 10 to 14 ms: `finish_swap` 2.6, `swap_tables` 1.8, the verdict 1.3 and the commit 3 to 7.
- The drain of two tables took more than 7 ms in over half of the fences. Earlier deadlock checks did not help.
- A credit of all rows must also copy customers' ledger rows. Its repairs need about four cores (computed), and at the pace that customers' latency allowed, the backlog had not ended after 20 s.
