# The round trips of a small landing

The targets are 12 ms from `land` to the verdict, a fence of 3 ms, and 50 landings a second. **All three are missed.**
[small-landing-latency.md](small-landing-latency.md) has the earlier work.

## Method

A build overlay gave every connection a pgx tracer, which logged each round trip with its start and duration. The first timelines showed
that the journal's earlier list of steps lacked a third of the time. The client made two HTTP requests, and each began with a synchronous
commit to prove that the primary was current. A landing therefore waited for up to three synchronous commits in a row, and needs one.

## Changes

Times are medians of single runs on four cores of a busy virtual machine, at 2,000 writes/s. Its speed varied by a factor of two, so each change's gain
is the time of the round trips that it removed, and not a difference of two totals.

| Change | What left the path |
| --- | --- |
| The landing request waits for the verdict (`wait_ms`). | A second request with its confirmation, and three reads of the record. They mostly ran beside the landing, so this saves CPU time, and latency only when commits are slow. |
| The request's own confirmation replaces the one before its authentication. All its queries are pinned to one primary, and a denial is confirmed first. | One synchronous commit: 1 to 1.3 ms here, and 30 ms with distant standbys |
| pgland's fixed attempt details need no comparison of read access. | `find_lost_access`, 3.4 ms |
| One query checks the tables of both stages. | 0.8 to 1.4 ms |
| Statements by key use generic plans from their first execution. | 0.4 to 2 ms of planning in each of a connection's first five executions, and in every update of the confirmed flags |
| A server ignores the notification of its own signal. | A second claim and a second refresh of the watches for each signal |
| The watchdog starts after `BEGIN`, and its first notice carries the clock. | A sleep of 1 ms in the watchdog, and one round trip |
| The first attempt leaves the comparison of the objects' version to its transaction, which repeated it. | 1 ms, and 36 ms with 4,400 partitions |
| A session survives DDL on a table whose name occurs in no function's source. | After each DDL: a login of 28 ms, a warm-up of 33 ms and a dry run of 16 ms, for a check of 3 ms |
| At a submission, the leader loads an outdated catalog, and opens a warm session if it has none. | 16 to 25 ms after each DDL, and about 60 ms after a proposal with a temporary table |
| Only a new session, or slow page reads, cause a dry run. Both come from the load monitor, which replaces one poll. | At 40,000 writes/s, 2 of a single submitter's 22 landings had one, against 10 before. That run had only the first half of this rule. |
| A fence with one busy row is charged from the moment it has that row. | Nothing: the charge omits `lock_rows`, 3 of 13 ms |

The first rule for sessions that I considered compared the versions of the objects that the session's proposals had used. It is unsound, because a
variable's `%TYPE` can name any other table. The search for names in the sources needs no analysis, and errs towards a new session.

The warm-up function first called `can_read_table`, which needs privileges on pgland's tables. Every test's role owned all tables, and so had them through
the dump role. The differential test found the error.

## Where the time goes now

One run for each part on 32 cores at 40,000 writes/s, with the standbys' WAL in memory. The build lacked the changes from the
first attempt's comparison on, except the survival of sessions. Medians in ms:

| Step | Single submitter | Hot row | Burst |
| --- | --- | --- | --- |
| Store the request, and claim it | 3.3 | 2.5 | 3.9 |
| Choose the plan | 1.0 | 1.0 | 2.7 |
| Wait for the fences' share and for customers | 0 | 2.3 | 57, and a mean of 79 |
| Check the session, begin, and set up | 4.6 | 4.6 | 4.6 |
| **The fence** | **8.8** | **9.6** | **12.4** |
| Confirm, set the flag, read the record, check its tables | 7.4 | 5.9 | 7.4 |
| All, at the client | 40 | 43 | 5.5 s for 50 |

Inside the fence, with a clock reading after each statement, on the four cores:

| Statement | Least | Median |
| --- | --- | --- |
| `lock_rows` | 1.11 | 2.97 |
| `insert_landed_verdict`, `insert_row_chunk` | 0.42 | 1.14 |
| `count_captured_rows`, `list_captured_rows` | 0.52 | 0.98 |
| The audit | 0.37 | 0.64 |
| Deferred triggers and late writes | 0.38 | 0.71 |
| Each of the proposal's statements | 0.07 to 2 | 0.2 to 4.4 |

A profile of the backend is flat: its largest entries, the catalog cache and the parser, have 4% each. Every statement takes two to four times its least
time, also one that reads no table. I attribute that to cold CPU caches in a backend that runs for a few milliseconds at a time, but did not count cache misses.
**So no single step is left to remove.** The proposals' own statements take about 3.5 ms under these conditions, which is already more than the fence's target.

## The fences' share

32 cores, 40,000 writes/s, with all changes above except the last. The host withheld CPU time from some runs ("steal").

| `fence_share` | Steal, s | Hot row: p50 and p99, ms | Customers' p99.9 then | Burst, s | Customers' p99.9 then |
| --- | --- | --- | --- | --- | --- |
| 0.1 | 16 | 36, 163 | **216** | 3.6 | 19 |
| 0.1 | 1.5 | | | 3.8 | 20 |
| 0.25 | 3 | 35, 106 | 12 | 2.8 | 29 |
| 0.25 | 16 | 36, 123 | 16 | 2.8 | **70** |

I had hoped that the wait for customers' queue could replace the fixed share. A larger share saves a second, still misses 2 s, and broke P5 in one
run of two, so the default stays. Fifty landings a second need a shorter fence.

## A burst at 56,600 writes/s

Landings now wait, before they arm the gate, while customers have had a long queue for 0.3 s. **That did not prevent a collapse.** In five runs that followed other parts, a burst
landed at most 7 of 44 proposals in 8 s, and in four of them customers stayed at 30,000 to 35,000 writes/s. Plain PostgreSQL recovers from a table lock of 300 ms within a second.

A burst's fences lock several busy rows, for which each armed the gate and polled the lock table ([busy-rows.md](busy-rows.md)). Two runs of the burst alone for each variant:

| Variant | Landed in 8 s | Customers' rate | Their p99.9, ms |
| --- | --- | --- | --- |
| No arming, and no wait for holders | 44, 18 | Kept | **65, 246** |
| Only the rehearsals, on the same machine | 0 | Kept | **126, 157** |

The five runs are no exact control, because they had an older load and other parts before them. Still, a first attempt no longer arms the gate for that wait. A later one does, and that
variant was not measured at this load. The rehearsals alone break P5 when they share the primary's machine, and no pace of fences can prevent that.

## Why the three targets are missed

This is the fastest kind of landing, at 1,000 writes/s on five cores with nothing to wait for. It took 26.6 ms.

| Round trips, in order | Count | ms |
| --- | --- | --- |
| Majority, token and access | 3 | 1.7 |
| The request, the notification of the leader, its claim and the plan | 2 | 5.5 |
| The session's version, `BEGIN`, the watchdog's start, the setup | 4 | 3.5 |
| The lease and the fence's first message, with 30 statements | 1 | 7.0 |
| The server's verification, and the commit | 1 | 3.1 |
| The confirmation and its flag | 2 | 2.9 |
| The record and its tables | 2 | 2.9 |

**12 ms.** Without the fence, the other 13 round trips take 16.5 ms, and none has more than 3.2. Reaching the target needs another protocol, in which the server that takes the request also lands it, in a session that has already begun.

**3 ms.** In the burst's fences, the statements' medians sum to 7.1 ms. The proposal's own statements, check and effect have 2.0, `lock_rows` 1.6, and the bookkeeping calls 3.5, none above 0.65.
A profile of the server found one avoidable cost between the two messages: it parsed every check and effect again, to compare table names. That now happens only if two tables share a written name, and took 0.27 ms of a fence of 6.8 ms in the profile of `BenchmarkAttempt/gated`.

**2 s.** A burst has 48 fences of about 12 ms on the five busiest accounts. After the first 200 ms of fence time, `fence_share` allows 100 ms a second, so they need 3.8 s, and the first rehearsal precedes them. The target needs a share of about 0.4.
I did not raise it, because a lasting queue on those rows [does not drain](convoy.md) near the primary's capacity.

## Not built

- **Preparing the next landing during the current one.** In the burst, an attempt waited for a mean of 79 ms and worked for 27. Overlapping the 4.6 ms of preparation would
  save 4%, and would keep a transaction open during that wait, which slows a hot row.
- **Reading the record during the confirmation**, and **claiming in the request's transaction.** Each would save 1 to 2 ms.
- **Planning the polling query before the first lock.** It would save about 1 ms of a fence with several busy rows, but widen the window for deadlocks.

[convoy.md](convoy.md) has the cost of the watchdog's poll, the gate and the wait for customers' queue, each alone. The clock guard, the node agent's rounds and the extra row locks were not measured alone.

## Distant standbys and many partitions

One run each, on the four cores, from the submission to the verdict.

| Case | Slowest | Of which the landing |
| --- | --- | --- |
| Standbys 30 ms away: an update by key | 0.9 s | |
| The same, with a check of a busy table | 1.1 s | |
| The same, with a search of 300,000 rows | **2.7 s**, and a median of 2.0 | 0.3 s. The rest is the rehearsal. |
| 4,400 partitions, with the catalog loaded by the landing | **2.5 s** for the first proposal | 1.0 s, of which the catalog took 0.8 |
| The same, with the catalog loaded at the submission | 1.7 s, and 0.7 for the second | 0.15 s |

## A test that failed on a busy machine

`TestInterruptedTryKeepsThePreparation` failed once, and its output was lost. It passed 54 times beside 20 busy loops on its core. Stopping the landing's backend for 250 ms at its interrupt
fails it, and 100 ms does not: the watchdog terminates a backend that has not rolled back within a sixth of the fence's timeout, which was 167 ms. Raising that to 500 ms, with a `deadlock_timeout` of an hour, was reverted, because it changed a limit on the evidence of one lost failure.
