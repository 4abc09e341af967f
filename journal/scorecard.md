# The scorecard

## Problem

A round of work was measured at a tenth of the reference load, and hid two regressions. At the full load, small landings put the hot row 10 s behind, and an update of
2 million rows never landed. `large-change` printed "0 violations" meanwhile, because it checked only lock waits. The figures came from four commands, and only
one of them ran the reports and the DDL of the reference load.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Clusters | Three: without pgland, with 200,000 accounts, and with 2 million. The first starts in 11 to 20 s. | One for all parts, not built. A large change that does not land leaves a backlog and a lagging branch host, and a failover leaves two nodes, so both would have to be last. |
| Capacity | A cluster from which pgland is uninstalled | A second database beside pgland, as in `idle-overhead`. The feed and the branch host would still read its WAL. |
| Verification | Markers, customers' tags, invariants and the receivers' log. It took 2.5 s at 3,000 writes/s. | The checker, which copies the database and replays every commit. |
| A part that does not end | Cancel it at a deadline, and accept either outcome for a proposal that has no verdict 5 s later | Waiting: 154f3cf had no verdict after 208 s. |
| Periods without proposals | Those of one cluster are summed. One that would follow a remaining backlog is omitted. | Measuring it anyway, which would hide the rise. |

## PostgreSQL alone does not sustain the reference load

We expected 32 cores to sustain 60,000 writes/s, as they nearly do under `run`. With the reports they do not. These are six runs of `scorecard --parts capacity --wal-mb 1500`
on an idle 32-core AMD EPYC machine, with three nodes, pgland not installed, 2.5 s of warm-up and 5 s of measurement:

| Offered writes/s | Achieved | Hot row's writes/s | p99.9 in ms | Hot row's p99.9 |
| --- | --- | --- | --- | --- |
| 120,000 | 56,200 to 65,500 | 2,860 to 4,170 of 10,000 | | |
| 60,000 | 59,000 to 59,300 | 4,140 to 4,290 of 5,000 | 10 to 17 | 705 to 855 |
| 34,800 to 36,100 | All | All | 6 to 8 | 3 to 4 in five runs, and 793 in one |
| 24,400 (one run) | All | All | 6 | 2 |

At 60,000, the hot row's greatest latency in successive seconds was 10, 15, 178, 510 and 859 ms, and nearly the same in every run. Once the first report's snapshot
is old, the row thus falls behind by a third of a second each second, which is a rate of about 3,350 writes/s. That corresponds to 40,000 writes/s in all, and 70% of it is **28,000**.
The warm-up was half a report long, and so overestimated the capacity. It is now a whole one.

## What failed

The first version also compared saturated loads with and without pgland's triggers, for the target of 90%. In twelve runs, the hot row's ratio was 62 to 124%, and its
rate without pgland 2,860 to 4,640 writes/s. Five seconds cannot resolve a difference of 10%, so that step was removed.

The small scorecard first required a landing in each part. On two cores of a machine with a load average of 150, one run of three had its credit of 250 rows refused for `contention`, and
a report's login timed out. Both are assertions about time, so it now accepts them.

## The first comparison

The flags were `--rate 28000 --quiet 3s --deadline 12s --large-deadline 80s`, with 2,333 writes/s on the hot row.
The previous release, 154f3cf, and 255a047 ran alternately with the same benchmark code, for 214 to 238 s each. Commas separate the three runs. Times are in ms unless stated, and a bold latency
failed P5. During the first pair of runs, the virtual machine often waited for its host's CPUs.

| Part | Figure | 154f3cf | 255a047 |
| --- | --- | --- | --- |
| Without proposals | Customers' p99.9 (hot row) | 18 (7), 11 (16), 7 (4) | 9 (5), 7 (4), 11 (4) |
| `single` | Landed within 12 s | 5, 8, 12 | 12, 13, 11 |
| | `land` to verdict, p50 | 1068, 139, 135 | 69, 88, 76 |
| | p99 | 3131, 1079, 1217 | 1058, 1052, 1080 |
| | Time to a branch, p50 | 837, 706, 504 | 584, 585, 664 |
| | Customers' p99.9 (hot row) | 14 (**710**), 21 (**630**), 12 (**261**) | 15 (**502**), 14 (**425**), 12 (**365**) |
| `hot-row` | Landed within 12 s | 79, 75, 90 | 87, 78, 98 |
| | `land` to verdict, p50 | 69, 84, 62 | 47, 48, 41 |
| | p99 | 351, 834, 504 | 633, 2114, 354 |
| | Customers' p99.9 (hot row) | 12 (16), 13 (**100**), 10 (**100**) | 12 (**99**), 10 (**291**), 10 (**65**) |
| `burst` | All 44 landed after, in s | 7.8, 9.5, 4.2 | 9.6, 3.7, 4.7 |
| | Customers' p99.9 (hot row) | 26 (40), 35 (40), 14 (23) | 42 (48), 15 (22), 21 (24) |
| `credit` | Outcome of all three | **Refused** for `contention` after 10 to 11 s | **No verdict** within 12 s |
| | Customers' p99.9 (hot row) | 36 (38), 12 (8), 23 (24) | 40 (**65**), 12 (12), 20 (42) |
| `failover` | All 44 landed after, in s | 8.4, over 12 (1 landed), 9.9 | Over 12 (37 landed), 6.1, 7.9 |
| | Customers' p99.9 | 1273, 1684, 2107 | 1305, 1175, 1649 |
| `large` | Outcome of all three | **No verdict** within 80 s | **No verdict** within 80 s |
| | Rehearsal, in s | 59, 44, 46 | 58, 45, 50 |
| | Customers' p99.9 (hot row) until then | 34 (15), 32 (32), 30 (30) | 23 (10), 31 (31), 22 (28) |
| `backfill` | Duration, in s | 11.7, 7.6, 7.1 | 8.8, 6.9, 7.1 |
| | Customers' p99.9 (hot row) | 337 (196), 271 (174), 35 (315) | 211 (937), 54 (286), 61 (298) |

Every result was right, no lock wait was shown to exceed 30 ms, and customers kept over 99% of their throughput beside proposals. **Every run failed P5 for the hot row**, and every target but that of `failover` was missed.

Only the medians from `land` to verdict differ by more than the runs' range: 135 to 1,068 ms became 69 to 88 with one
submitter, and 62 to 84 became 41 to 48 on the hot row. Two questions remained open.

- The hot row's p99.9 was 261 to 710 ms in `single`, the first and lightest part, and at most 48 ms in `burst`. At 36,000 writes/s with `hot-row` first, it stalled for 0.7 to 1.1 s about 15 to 19 s
  after the load's start, in six runs of six. One run on four shared cores, with pgland installed and no proposal, stalled for 508 ms at that same time. So the start of the load may cause it. A control without pgland
  was overloaded throughout, and showed nothing. Run `--quiet 30s` on an idle machine before changing the warm-up.
- We chose 80 s for `large` from a rehearsal of 33 s, which `large-change` makes before the load starts. Under load it took 44 to 59 s, so no landing had more than 36 s. The comparison thus says nothing about the swap or its cleanup.

## The hot row's peak follows autovacuum

We suspected the change feed, its slot and the load's start. We merged the customers' greatest latency of each second with `log_autovacuum_min_duration = 0`, on the idle 32-core machine.
The peak came within two seconds of the vacuum of `accounts`, and lasted 2 to 7 s. No proposal was open.

| Cluster | Writes/s (hot row) | Hot row's greatest latency in ms, in the 3 s before the vacuum | After it |
| --- | --- | --- | --- |
| pgland not installed | 57,300 (2,300) | 8, 8, 32 | 206, 204, 225 |
| pgland installed | 28,000 (2,333) | Not logged, 6, 8 | 487, 474, 262 |

Autovacuum first visits the database at a fixed time after the cluster's start, which explains the constant 15 to 19 s. So the cause is PostgreSQL's, and pgland about doubles the peak.

A lookup of the row reads every version that the reports' snapshots retain. On a single node without pgland, it read 82 to 160 buffers between vacuums, and up to 185, 198 and 215 after three of them.
The row's `ctid` showed why: the vacuum adds partly filled pages to the free space map, and the row passes through those. We did not establish that this explains the whole peak.
That node, on three cores with its files in memory, stalled for at most 62 ms.

## Two rates

Lowering the whole load to 28,000 for the sake of one row halved the other writes, which PostgreSQL does sustain: at 55,000 a second, their p99.9 was 10 to 22 ms.
And it left the hot row at its limit, because the 3,350 writes/s had been measured between vacuums. At 2,300, a vacuum delays that row by 204 to 225 ms, and a rate counts as
sustained up to 250 ms. We did not search for the limit more closely. 70% of 2,300 is **1,600**, and the default is **56,600** in all.

We rejected turning autovacuum off, and omitting the seconds after it. The reference load includes it, and a landing's own writes can start it.

With the hot row at 1,600 and 40,000 writes/s in all, P5 held in all 24 parts of six runs, with the unchanged check. Half of those runs used the engine that had failed P5 in every
run at 2,333. **That improvement is the load's and not the engine's.** `--hot-row-rate 2300` still measures a row without headroom.

The other writes have little headroom at 55,000, since PostgreSQL alone saturates at 53,000 to 61,000 of them. With pgland installed and no proposal, a2aead2e fell to 47,000 writes/s
with a p99.9 of 1.9 and 2.6 s in two runs of six, and did not recover. In both, the virtual machine waited over 20 s for its host's CPUs, but plain PostgreSQL had kept up just before.
We have not separated the shares of the triggers, the feed and the branch host, which runs on the same machine.

## Verifying the hot row

Customers only add to its balance, and the load records each amount. Most proposals add a constant, or write the amount to the ledger. The two kinds that replace the balance now first insert the difference
into `audit_log`, so a customer's write between their two statements breaks the sum. Bounds without that statement would not find one lost write, and an overwrite would erase all earlier evidence.

## Why customers fall behind at 56,600

With a5fdc7fd, customers fell to about 30,000 writes/s, sometimes before any proposal. We guessed that the deployment's processes competed for the 32 cores, and planned disjoint CPU sets.
We sampled `/proc`, the customers' wait events and the disk's counters. Each row is one run, in its period without proposals. Sessions are means, of 102.

| Configuration | Idle cores | Customers' backends, cores | Sessions in `WALWrite` and `SyncRep` | In `transactionid` | Writes/s | p99.9 in ms |
| --- | --- | --- | --- | --- | --- | --- |
| pgland not installed | 18 | 8.1 | 18 | Under 2 | 56,500 | 13 |
| pgland | 10 | 11.6 | 32 | 6 | 56,500 | 25 |
| pgland, 47 s of steal time | 11 | 11.9 | 35 | 14 | 54,500 | 457 |
| Primary on 20 cores, all else on 12 | 12 | 11.0 | 32 | 22 | 47,700 | 1,394 |
| The same, with the branch host on 4 of the 12 | 12 | 11.5 | 29 | 24 | 44,500 | 1,056 |
| All WAL in memory | 11 | 9.7 | About 6 | 1 | 56,600 | 10 |

**The guess was wrong.** Ten cores or more stayed idle, and CPU sets made it worse, so the scorecard does not use them. The collapse is a lock convoy. The busiest Zipf account gets 1% of the writes, and each holds its
row lock through a synchronous commit. When commits slow down, about 60 sessions wait in `transactionid` and `tuple`. In a profile, `heap_hot_search_buffer` then had 371 to 454 samples instead of 277, and
`GetMultiXactIdMembers` 125 to 148 instead of 39. No such run recovered before its end.

| Contribution | Measurement |
| --- | --- |
| The page store | 1.9 to 2.3 cores for 15 MB/s of WAL, without proposals. It was pgland's largest cost. Paced writeback lowered it to 0.3. |
| Other idle costs, in cores | Decoding 0.7, pgland's backends 0.3, servers 0.4, the rest of the branch host 1.1 |
| The gate's triggers | Disarmed, the primary used 10.5 to 11.7 cores, and armed 11.2 and 12.2. That is within the noise. |
| One disk for three nodes | 3,500 to 5,000 flushes/s in all. With `--standby-wal-dir /dev/shm` and no pgland, sessions in `SyncRep` fell from 10 to 5. Steal time spoiled the same comparison with pgland. |
| Rehearsals on the same machine | A burst that only rehearsed raised customers' p99.9 from 11 and 12 ms to 126 and 157. |
| Steal time | Every run with more than 90 s of it collapsed. Some with under 10 s did too. |

A short stall alone does not start the convoy. Without pgland, customers recovered within two seconds from an exclusive lock on `accounts` of 30 ms, and of 300 ms. With pgland, they recovered from 30 ms.
We have not measured how much remains when the branch host and the standbys have their own machines. That is the next experiment.

## Comparison with a5fdc7fd

The versions alternated, with the commands in [the manual](benchmark-runs.md#the-scorecard-of-fa63575d). Times are in ms unless stated.

| Rate | Figure | a5fdc7fd | fa63575d |
| --- | --- | --- | --- |
| 40,000 | Steal time, in CPU seconds | 49, 9, 36 | 10, 30, 3 |
| | `single`, p50 / p99 | 84 / 168, 63 / 653, 70 / 239 | 45 / 80, 39 / 88, 45 / 385 |
| | Time to a branch, p50 | 505, 364, 424 | 355, 343, 347 |
| | `hot-row`, p50 / p99 | 46 / 378, 44 / 125, 67 / 197 | 37 / 127, 56 / 297, 37 / 119 |
| | `burst`, in s | 5.5, 4.6, 6.9 | 5.3, 5.8, 4.5 |
| | Customers' p99.9 (hot row) in `credit` | 45 (56), 14 (24), 21 (18) | 59 (**84**), 41 (48), 26 (33) |
| 56,600 | Steal time, in CPU seconds | 17, 15 | 95, 7 |
| | Customers' p99.9 without proposals | 45, 248 | 357, 9 |
| | In `burst` | **759**, **1,859** | **11,469**, 36 |

Only the median of `single` improved by clearly more than the runs' range. Customers may pay more during `credit`, which neither version landed within 10 s.
