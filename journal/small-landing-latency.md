# The time from `land` to the verdict of a small proposal

The target is a p50 of 12 ms, a p99 of 50 ms, and a burst of 50 in 2 s. **It is missed.** At 28,000 writes/s on 32 cores, a single
submitter had a p50 of 69 to 88 ms, and a p99 of about 1,060 ms in every run.

## Where the time goes

I timed the server's functions during `pgland-bench scorecard --parts single --rate 3000`, on four cores of a busy virtual machine.
This is one run of 12 landings, with a p50 of 62 ms at the client. Only the proportions carry over.

| Step | Calls | p50, ms | Longest |
| --- | --- | --- | --- |
| Store the request durably, partly beside the next steps | 13 | 6.5 | 19 |
| Bind the catalog | 27 | 0 | 77 |
| Connect a new session | 6 | 36 | 48 |
| Dry run | 11 | 14 | 63 |
| Set up a transaction | 25 | 2.3 | 11 |
| The fence, with its two round trips | 12 | 12 | 39 |
| Confirm on a majority | 12 | 6.6 | 11 |
| Read the proposal for a client, also during its rehearsal | 99 | 1.7 | 15 |

The fence has no dominant statement. With a clock reading between all statements, `BenchmarkAttempt/keyed` had a fence of 3.5 ms. In the lower quartile,
`lock_rows` took 0.75 ms, the update 0.16, and each of eight bookkeeping calls 0.08 to 0.25. The savepoint and its release took 0.03.
Those calls are functions with cached plans, and a trivial statement costs 0.01 to 0.04 ms. Merging them would therefore save about 0.3 ms, and I did not build it.

## Changes

| Change | Reason | Its own effect |
| --- | --- | --- |
| The wait for a backlog ends 10 fence durations after the fence. The factor doubles whenever the backlog outlasts it. | The wait was 1 s for any backlog within a second of a fence, also for one that autovacuum caused. A row with a utilization of 90% drains a fence's backlog in 9 times its duration. | Waits fell from 43, 31, 44 to 23, 28, 21. That this timer caused the p99 is inferred from its value: no local run reached it. |
| No dry run before a fence that leaves the gate open, unless an attempt has timed out | It holds the same rows for as long as the attempt would. | Dry runs fell from 26, 20, 23 to 6, 11, 8. Each had cost more than the fence. |
| A landing waits for a session that is being reset. After DDL, the leader replaces one session and the catalog in the background. | Any DDL outdates all sessions, and the reference load has some every 10 s. | **No gain was measured**: 10, 8, 6 connections before, and 10, 12, 14 after, including those in the background. Eight submitters need more than one session. A test shows that a single landing after DDL opens none. It cost one query every 200 ms, so commit 0ef51bd2 was reverted. |

The counts are from three alternating runs of `--parts hot-row --rate 3000 --hot-row-rate 1000`, with and without these changes, and 31 to 45 attempts in each.
The machine's load average rose to 149, so the times decide nothing: a p50 of 191, 379, 150 ms without the changes, and 141, 255, 187 with them.
P5 failed at the client in two of the runs without them, and in all three with them, once with a p99.9 of 602 ms.

Three alternating runs on 32 cores at 40,000 writes/s compared a2aead2e with 56c9b5c8. That range has the first two changes and many others. P5 held in all of them.

| | a2aead2e | 56c9b5c8 |
| --- | --- | --- |
| Single submitter, p50 in ms | 130, 73, 73 | 69, 51, 60 |
| Hot row, p50 in ms | 49, 57, 45 | 43, 42, 59 |
| Burst, s | 7.2, 6.9, 5.0 | 5.2, 4.2, 5.4 |

At 56,600 writes/s, P5 failed beside the single submitter in two runs of 56c9b5c8, and in none of a2aead2e. Both also had a high p99.9 without proposals. The cause is unknown.

## Not built

- **Preparing the next landing during the current one.** A burst may use 20% of the time, so fences start five durations apart. An attempt's other work
  takes about one more duration, and already counts towards that interval. Fifty landings a second need a fence of 4 ms in a burst, and of 2 ms at length.
- **Keeping sessions across unrelated DDL.** A session's compiled functions and its digest of the settings can depend on objects that its next proposal does not name.
- **A cheaper response.** `find_lost_access` took 3.8 ms for each landing in `pg_stat_statements`, and at least 1 ms.
- **No dry run before a fence that closes the gate.** Ten of a single submitter's 22 landings still had one, of 14 ms. It is the largest avoidable cost, but
  without it all customers would wait for the cold caches.

The watchdogs, the node agent's rounds and the extra row locks were not measured alone.
