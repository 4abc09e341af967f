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

**The guess was wrong.** After 25 s of such a queue, the primary commits about 10,400 transactions/s with or without pgland's processes and triggers. That is the 30,000 to 35,000 writes/s of every collapse,
and below the offered rate, so no pause of pgland ends a convoy that has lasted. I did not find the state that accumulates; version chains and multixacts are candidates. The feed's inactive slot still existed in the last row.

Only the checker's sampler lowered the rate in every step, by 11 to 12% against the mean of its neighbours. It calls `pg_blocking_pids` for each waiter while a landing is open. The watchdog's poll and the gate were within the noise.

## What starts it

A second probe ran 56,600 writes/s for 28 s, and then locked `accounts` three times, 6 s apart. The cells are transactions/s in the first 2 s after each lock, and in the next 4 s.

| | 30 ms | 100 ms | 300 ms |
| --- | --- | --- | --- |
| Without pgland's processes, slot and triggers, two runs | Recovered | Recovered | 21,000 and 16,900, still with 42 waiters; 23,400 and 17,000, recovered |
| pgland without proposals, one run | 16,500 and 16,500 | 15,300 and 14,300 | 14,300 and 13,400 |

So PostgreSQL alone drains a young queue, with a quarter to spare. The run with pgland did not, but it lost 3.5 cores to steal time from the second lock on. **Whether pgland's idle cost removes that margin is undecided.**
Of four scorecards at this rate, the two with 14 and 40 s of steal time collapsed, and the two with 2 and 5 s kept P5 in every part.

## The controller

pgland must therefore add nothing to a young queue. One state, the *backlog*, now pauses every landing, each try that has not begun to lock, and new rehearsals. The gate is then disarmed after its second.

| Earlier rule | Defect | Now |
| --- | --- | --- |
| Only landings that block customers waited, and only before their turn. | Up to six admitted attempts went on, and so did their tries and all other landings. | All wait. |
| One sample without a queue ended the wait. | The next fence met a queue that had barely drained. | It takes 0.5 s. |
| The usual queue was computed anew for each sample. | The backlog became the usual state. | It is fixed at the backlog's start. |
| The wait ended after 15 s. | Landings resumed while customers had 60% of their rate. | It then lasts for a minute. |
| It counted the waits that began in the last 0.1 s. | A convoy's waits are longer. My first version kept this, and 68 proposals landed while customers were 7 s behind. | It counts all waits for rows. |

The last row's fix has a unit test, but no collapse has been observed with it. Rehearsals that have already started continue. Staging keeps its own [pace](pacing.md), and its own test for removing its triggers.

## The poll after each fence

After a charged fence, the next one polls until the queue for rows has its usual length. These runs at 40,000 writes/s had the controller, with and without that poll. P5 held in all.

| | With it | Without it |
| --- | --- | --- |
| `hot-row`, p50 in ms | 34, 33, 38 | 31, 31, 34, 34 |
| `burst`, in s | 4.0, 4.2, 5.1 | 3.8, 3.5, 4.3, 4.3 |
| The hot row's p99.9, in ms | 18, 22, 33 | 29, 18, 30, 26 |

The third run with it had 12 s of steal time. The poll costs about 2 ms and **shows no gain at this rate**. It stays, because nothing else sees the backlog of a hot row with few sessions, and these runs had that row at only 70% of its capacity.
It should be deleted if `--hot-row-rate 2300` shows no gain either.
