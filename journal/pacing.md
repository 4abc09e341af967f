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

## Not built

An index build cannot pause. Stopping its process could stop it inside a lightweight lock. Filling indexes row by row can be paced, but
doubles the WAL ([shadow-staging.md](shadow-staging.md)). A link that is slower than one building process would need that.

## After a failover

A new leader had no baseline, and took a collapsed rate for the usual one. Every server now samples once a second, and slow
work waits until customers have their earlier rate and no queue. That rule is tested on synthetic samples only, not on a cluster.
