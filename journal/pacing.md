# Pacing bulk work by what customers experience

## Problem

Staging 1.2 million rows raised the p99 of commits on unrelated tables from 42 to 729 ms, with no lock wait. The throttle began
with six of eight workers, judged the median of five commits, and let the workers continue while its own commit was stuck.

## Measurements

Three 4-core database machines and an 8-core one for everything else, AMD EPYC virtual machines 2 ms apart. Two pgbench processes with 16
connections each commit 700 single-row updates a second, in an open loop: one on the table of 1.2 million rows that the proposal
updates, and one on another. The figures are the other table's p99.9 in ms, outside the landing and during it.

| Version | p99.9 in each run | Landing, s |
| --- | --- | --- |
| c0a533a | 104 and 249; 19 and 169; 28 and 208 | 11.9, 12.6, 8.8 |
| Slow start, spaced batches, no batch while a probe is overdue | 23 and 220; 21 and 133 | 18.7, 13.2 |
| Also a limit on the median, one index at a time with fewer processes, and paced first repairs | 23 and 48; 24 and 62; 23 and 40 | 17.5, 15.1, 19.2 |

The last two runs of the first row alternated with those of the third. The three changes of the third row were not measured apart.

I had blamed the queue of WAL to the standbys. A trace of the second version showed it under 1.5 MB. Customers waited for the
local WAL flush, while eight index processes or eight cold repair sessions shared four cores with them. It also showed that a
tolerance of 15 ms is too much as a lasting state: 16 connections at 700 commits a second are exhausted at 23 ms, and the queue then
grows in the client, where no sample sees it. A single commit may now be 15 ms late, but the median only 5.

The price is a landing that takes about half as long again.

## Retries

On the same machines, a proposal updated 2,500 of 10,000 rows and read the hot row, under 1,600 uniform writes a second from 24
connections and 500 on that row. I cancelled it after 32 to 47 s; it had not landed in any version, and none had turned to `shadow`,
so the mirror's cost was not measured.

| Version | p99.9 of the uniform writes, ms | Of the hot row |
| --- | --- | --- |
| c0a533a | 23 and 24 | 12 and 14 |
| Retries from a savepoint, after a pause of the customer's wait | 24 and 99; 24 and 113 | 16 and 45; 18 and 42 |
| Also charged to the budget, with a stricter test of the backlog | 15 and 46; 21 and 49; **41 and 124**; 17 and 42; 19 and 43 | 13 and 34; 19 and 31; 24 and 66; 13 and 29; 9 and 23 |

I had left tries uncharged, because each blocks only some rows. A dozen waiters exhaust a pool all the same. A try is now
charged its wait, scaled by the number of waiters. The backlog's old limit, twice the usual sessions plus 8, exceeded the pool's size.
In the run that still broke the limit, the median commit took 11 ms without the landing instead of 6, so the pool had little capacity
to catch up. I did not trace that run.

## Freeing the replaced files

`pgland-bench run staging` on one 8-core machine raised p99.9 from 20 to 232 ms. I suspected the write-back of dirty pages. A trace of
`/proc/diskstats` showed 1.5 GB of discards in 0.4 s, just as three nodes dropped the replaced table, and 2 or 3 flushes in each 100 ms instead of 150.
The root file system is mounted with `discard`.

| Option | Outcome |
| --- | --- |
| Keep a hard link or an open descriptor, and truncate that slowly | Impossible. PostgreSQL truncates a file before it unlinks it. |
| The node agent punches holes | Not built. It would cover indexes too, but a wrong path would destroy data. |
| Mark the table unlogged while it is emptied | Not built. A later logged change of a page that differs on the standbys would stop their replay. |
| Drop indexes one by one, then delete the last 8 MB and let `VACUUM` truncate | Chosen. p99.9 rose from 30 to 75 ms. |

A second run had 19 and 90 ms. The method logs the table once more, so it is skipped where the agent reports no such mount. The peaks that remain, of 80 to 115 ms, fall on
checkpoints, at some of which two standbys each delete 33 WAL segments from the disk that they share with the primary. A checkpoint also
synced each new table at once, for 0.1 s, so the agent now writes those files back as they grow. Other peaks fell in the rehearsal, whose branch host
is on the same disk. With the agent's write-back that arrangement still gave 40 and 153 ms. With the branch host in memory, which is easier, three runs rose by at most 39 ms.

## Congestion collapse

On 4-core primaries with 50 to 100 connections, the rate of landings fell from 2.5 to 0.3 a second within minutes. Commits took 20 ms or more, so gates
did not close, and the failing attempts kept the machine saturated. Their watchdogs and the agent took a whole core. These changes were not measured apart:

- A retry waited for customers' backlog inside its transaction, for up to 4 s, and so kept the hot row slow. It now rolls back after 0.2 s.
- Before a transaction locks, its watchdog reads the lock table a third as often.
- Every proposal waited for a whole round of the failing ones, up to 100 s. Those now let newer requests pass.
- After a minute, the saturated state had become the usual one, so nothing waited for it to drain. Failures under CPU pressure now lengthen a pause.

## Commits that scatter

On a primary near its limit, staging 226,000 rows took over two minutes. In a simulation with exponentially distributed delays of 12 ms that the work
did not cause, the pacer gave it 0.3 sessions of 8. It now also learns the peak latency of a second at the slowest pace, and gives 6.6.

## Not built

An index build cannot pause. Stopping its process could stop it inside a lightweight lock. Filling indexes row by row can be paced, but
doubles the WAL ([shadow-staging.md](shadow-staging.md)). A link that is slower than one building process would need that.

## After a failover

A new leader had no baseline, and took a collapsed rate for the usual one. Every server now samples once a second, and slow
work waits until customers have their earlier rate and no queue. On a cluster that could not sustain its rate, that rule held small proposals for nine minutes, because "slow" meant any plan but `direct`.
It now means staging, or SQL that took over 0.5 s in its rehearsal.

I first counted a rate as regained after ten seconds in a row at 90%. With proposals that took 10 to over 49 s in seven failovers, against 0 or 1 s in three
without, because single seconds kept falling to 60 or 80% long after the backlog had gone. The benchmark now uses means of 10 s, which is easier, but
applies them until the next failover.
