# The convoy at 56,600 writes/s

## Problem

At 56,600 writes/s, customers fell to about 30,000 in six runs of seven, and did not recover ([scorecard.md](scorecard.md#why-customers-fall-behind-at-56600)). I expected that one of pgland's polls sustained that state,
because several read the lock table, whose size grows with the queue.

## What sustains it

A probe offered 90,000 writes/s, so that about 60 sessions always queued for rows. It measured the commit rate for 2.5 s at a time, while it added one activity or removed one part of pgland after another.
The machine had 32 cores, and the standbys' WAL was in memory. 56,600 writes/s are about 16,500 transactions/s.

| In this order | Transactions/s, with 24 s of steal time | With 108 s |
| --- | --- | --- |
| pgland without proposals | 14,900 | 17,000 |
| Beside the checker's lock sampler | 13,300 | 13,200 |
| Alone | 15,000 | 13,000 |
| Beside two sessions that poll like the watchdog | 15,700 | 14,200 |
| The same four steps again | 13,100; 10,500; 10,900; 9,800 | 15,000; 12,400; 12,700; 11,200 |
| The branch host stopped | 9,500 | 8,900 |
| Also the servers, and so the feed | 11,000 | 9,900 |
| Also the node agents | 11,600 | 10,100 |
| The gate armed, disarmed, armed | 11,300; 11,100; 11,300 | 10,200; 8,500; 9,100 |
| **No process of pgland, and all its triggers disabled** | **10,500** | **10,200** |

**The guess was wrong.** Once the queue exists, PostgreSQL alone commits about 10,400 transactions/s, which is the 30,000 to 35,000 writes/s of every collapse. That is below the offered rate, so no pause of pgland ends it.
The rate decayed from 15 to 25 s after the load's start. That is when autovacuum first visits `accounts`, but I did not show that it is the cause. The runs that measured PostgreSQL's capacity ended earlier.

Only the checker's sampler lowered the rate in every step, by 11 to 12% against the mean of its neighbours. It calls `pg_blocking_pids` for each waiter while a landing is open. The watchdog's poll and the gate were within the noise.

## The controller

pgland can therefore only avoid starting a convoy, and add nothing to one. One state, the *backlog*, now pauses every landing, each try that has not begun to lock, and new rehearsals. The gate is then disarmed after its second.

| Earlier rule | Defect | Now |
| --- | --- | --- |
| Only landings that block customers waited, and only before their turn. | Up to six admitted attempts went on, and so did their tries and all other landings. | All wait. |
| One sample without a queue ended the wait. | The next fence met a queue that had barely drained. | It takes 0.5 s. |
| The usual queue was computed anew for each sample. | The backlog became the usual state. | It is fixed at the backlog's start. |
| The wait ended after 15 s. | Landings resumed while customers had 60% of their rate. | It then lasts for a minute. |
| It counted the waits that began in the last 0.1 s. | A convoy's waits are longer. My first version kept this, and 68 proposals landed while customers were 7 s behind. | It counts all waits for rows. |
