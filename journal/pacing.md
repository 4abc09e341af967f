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

## Not built

An index build cannot pause. Stopping its process could stop it inside a lightweight lock. Filling indexes row by row can be paced, but
doubles the WAL ([shadow-staging.md](shadow-staging.md)). A link that is slower than one building process would need that.

## After a failover

A new leader had no baseline, and took a collapsed rate for the usual one. Every server now samples once a second, and slow
work waits until customers have their earlier rate and no queue. That rule is tested on synthetic samples only, not on a cluster.
