# Proposals delayed customers by seconds near the primary's capacity

Found by the scorecard. **It is only partly fixed.**

**Symptom.** At 56,600 writes/s, a credit raised customers' p99.9 to 1 or 2 s without any lock wait, and a burst to about 100 ms.

**Cause.** The runs below also sampled each transaction's latency, and the primary's wait events every 20 ms.

- Without proposals, p99.9 stayed at 10 ms for 30 s (run 3).
- The burst's harm is mostly the branch host's, on shared cores. With `--branch-cpus 28-31`, P5 held in four bursts of four. Without it, it held in neither of the two that began with healthy customers.
- The credit's harm is not. Its triggers, its unpaced repair rounds, its added workers and its last attempt slow commits. Sessions then wait for the WAL and for the busiest accounts, and the pool is exhausted.
- A backlog counted only waits for rows, after 0.3 s. Neither the start of staging nor a repair round waited for it, and the pacer took it as its baseline after a second.
- At 42,000, about 20 sessions waited for a relation's extension lock just after the triggers were attached, and latency reached 100 ms. That ended once the new log had its free space map beforehand.
- The wait with `relation "pgland_shadow.gate_1" does not exist` is replay lag. The standby's replay was up to 13 s behind, in `RecoveryConflictSnapshot` for the load's reports, also before any proposal.

**Fix.** Missing commits beside busy sessions are a [lag](../../docs/design/fence.md#when-landings-wait), for which all work waits, and which freezes the baseline.
A slow catch-up shows that the primary has no [headroom](../../docs/design/fence.md#overload), which ends staging and delays the next. The progress line names the replay.

The small scorecard fails again at any refusal of a valid proposal, and credits 250 rows. It passed five runs of five on two overloaded cores, where that credit took 3 to 20 s.

**Failed attempts.** A pause alone (B) prevented no collapse. A lag that began only at twice the usual sessions (B, C) was seen late, because an exhausted pool had little more than that.

**Cost.** Staging can wait for 30 s after each saturation, whatever caused it, and a landing is ruled out or refused after four starts. At 42,000, the credit took 10 to 17 s, as before.

What remains is at [the end](#what-is-still-open).

**Runs.** Each ran `pgland-bench scorecard --hot-row-rate 1600 --quiet 3s` on 32 cores, with the branch host's files and the standbys' WAL in memory, and a deadline of 20 to 30 s.
Run 3 had `--quiet 15s`. Each version ran on another machine, so **their differences include the machines'**. The cells are p99.9 in ms, and bold ones failed P5. A dagger marks a part with open proposals at the deadline.

A is e89f40ee. B pauses at a lag. C adds the headroom and the free space map. D begins a lag at 1.5 times the usual sessions. E, the final one, also pauses repairs for one long queue. Its early end of staging was limited to a million rows afterwards.

| Run | Version | Writes/s | `--branch-cpus` | Cores of steal time | Quiet | `hot-row` | `burst` | `credit` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | A | 56,600 | No | 1.6 | 183 |  | **6,902†** | **11,231†** |
| 2 | A | 56,600 | Yes | 0.2 | 12 |  | 55 | **474†** |
| 3 | A | 56,600 | No | 0.5 | 10 |  | **133** |  |
| 4 | A | 42,000 | No | 0.1 | 7 |  | 27 | 43 |
| 5 | A | 56,600 | No | 0.2 | 13 |  |  | **97†** |
| 6 | A | 56,600 | Yes | 0.1 | 14 |  | 39 | **187†** |
| 7 | B | 56,600 | No | 0.6 | 27 |  | **8,479†** | **11,444†** |
| 8 | B | 42,000 | No | 0.5 | 11 |  | 25 | **64** |
| 9 | B | 56,600 | Yes | 0.3 | 10 |  | 38 | **1,734†** |
| 10 | B | 56,600 | No | 0.7 | 10 |  |  | **3,607†** |
| 11 | B | 42,000 | No | 0.7 | 8 |  |  | **52** |
| 12 | B | 56,600 | Yes | 0.5 | 14 |  |  | **4,045†** |
| 13 | C | 56,600 | No | 0.2 | 13 |  |  | **1,388†** |
| 14 | C | 42,000 | No | 0.0 | 7 |  |  | 43 |
| 15 | C | 56,600 | Yes | 0.0 | 31 |  | 26 | **101†** |
| 16 | C | 42,000 | No | 0.1 | 9 |  | 25 | 36 |
| 17 | C | 56,600 | Yes | 0.2 | 10 |  |  | **201†** |
| 18 | C | 42,000 | Yes | 0.2 | 9 |  |  | **61** |
| 19 | D | 56,600 | No | 0.2 | 14 |  |  | **98†** |
| 20 | D | 42,000 | No | 0.0 | 8 |  |  | 54 |
| 21 | D | 56,600 | Yes | 0.0 | 8 |  |  | **85** |
| 22 | D | 42,000 | No | 0.3 | 7 | 10 | 21 | **131** |
| 23 | D | 56,600 | Yes | 0.0 | 10 |  |  | 51† |
| 24 | D | 42,000 | Yes | 0.0 | 7 |  |  | 54 |
| 25 | E | 56,600 | No | 12.3 | 2,996 |  | **10,355†** | **10,478†** |
| 26 | E | 42,000 | No | 6.2 | 248 | **2,628** | **10,297†** | **10,691†** |
| 27 | E | 56,600 | Yes | 10.3 | 4,053 |  | **10,281†** | **10,985†** |
| 28 | E | 42,000 | No | 3.9 | 9 |  |  | `large`: **10,314†** |
| 29 | E | 56,600 | Yes | 3.4 | 1,660 | **6,918†** | **11,420†** | **11,256†** |
| 30 | E | 42,000 | No | 5.0 | 42 |  | **1,676** | **3,713†** |

Run 11 failed for the hot row, with 81 ms. In runs 19 and 23, single transactions took up to 1,244 and 620 ms. In runs 28 and 30, the collapse began under 6 to 8 cores of steal time, while no staging ran.

Runs 31 to 36 alternated between d9f49e7e, which has none of this, and bc7dd94e, which has E. They ran on one machine, at 56,600 writes/s, with `--branch-cpus 28-31` and a deadline of 20 s.
No credit landed by then. Two healthy runs of each are too few to show an improvement. In runs 31 and 36, customers were behind before any proposal, and then fell seconds behind with either version.

| Run | Commit | Cores of steal time, quiet | Quiet | `burst` | `credit` |
| --- | --- | --- | --- | --- | --- |
| 31 | d9f49e7e | 0.9 | 91 | **5,014†** | **10,822†** |
| 32 | bc7dd94e | 0.0 | 8 | 27 | **94†** |
| 33 | d9f49e7e | 0.1 | 9 | 20 | **119†** |
| 34 | bc7dd94e | 0.0 | 8 | 22 | 44† |
| 35 | d9f49e7e | 0.0 | 12 | 20 | **72†** |
| 36 | bc7dd94e | 1.1 | 488 | **5,313†** | **11,289†** |

**Tests.** `customer_lag_test.go` in internal/cluster/primaryload. `TestSaturationRemovesTheTriggersUntilThePrimaryHasHeadroom`, `TestRepairWaitsForCustomersWhoLag`, `TestLogHasItsFreeSpaceMapBeforeItsFirstWriter`
and `TestStandbyThatHasNotReplayedTheJobIsNamedAsTheCause` in internal/engine/shadow. `TestSmallScorecardAcceptsNoRefusalOfAValidProposal` in internal/testing/bench.

`TestPacerStopsAndKeepsItsBaselineDuringALag`, `TestUnpacedWorkWaitsForOneSampleWithALongQueue` and `TestLagNeedsBusySessionsAndMissingCommits` each fail once their rule is removed.

## Headroom before staging, and a baseline that is behind

These runs added a tracer to the scorecard, which is not in the repository. It recorded each transaction's latency, and every 10 ms the wait events and pgland's statements.

**CPU time shows no headroom.** The machine was 40 to 60% idle, with a CPU pressure of 14 to 33%, both when customers were healthy and when they were 10 s behind. Their sessions waited for the WAL, the standbys and the busiest accounts.
What did differ was the pool: about 20 of 103 sessions were active when healthy, and 80 to 99 when behind.

| Cause | Fix |
| --- | --- |
| Headroom was measured only by a lag. | [Trials](../../docs/design/fence.md#overload) block one table's writers for 15 ms, and time the drain. |
| A load that was behind from its start was its own baseline. | An [exhausted pool](../../docs/design/fence.md#when-landings-wait) needs no baseline. Staging also waits until its samples are the minority: in run 47, the usual count was 79 sessions. |
| Without headroom, a large change then landed in place, at no pace (by the code). | From 5,000 rows it is refused instead. |
| The wait named a customer's long transaction as its cause (runs 63 and 65). | The test for a backlog comes first. This has no run. |

Ten trials in a row drained in these times, in ms. The limit of 40 ms was chosen from them, so they are no independent test of it.

| Load | Runs | Range | Within 40 ms |
| --- | --- | --- | --- |
| 42,000 writes/s | 48, 49, 51, 52, 55, 56 | 15 to 55 | 58 of 60 |
| The same, with 1.1 cores of steal time. That landing then failed P5. | 50 | 24 to 63 | 5 of 10 |
| 56,600 writes/s | 53, 54 | 2 to 403 | 3 of 20 |

A first version took the majority of three trials within 45 ms, every 10 s. It would have passed 56,600 after a few tries, so slow trials now count against later fast ones.
A first version of the exhausted pool counted advisory locks and long waits, so 17 idle workers would have refused every landing.
An independent model tester then showed that 32 clients on one hot row refused migrations and large changes of any table, and kept a cancelled step's index from being removed. It also stopped the rewrite after a swap.
The rule now needs waits both for rows and for shared resources, which the traces of runs 37 to 47 have, and a cleanup ignores it. **No run below has that narrower rule.**

## The time of a swap

| From the lock request | Customers' sessions |
| --- | --- |
| 0 to 25 or 35 ms | All wait for the table. |
| The next 10 to 35 ms | 30 to 80 wait for `LockManager`, and the others plan again. In run 68, 26 to 41 also waited for `ProcArrayLock`, until 83 ms. |
| Until about 100 ms | They queue for the WAL and the busiest rows. PostgreSQL passes over a few waiters of a row, which are the slowest transactions. |
| About 200 ms later | In two landings of five, most waited for the WAL for 30 to 60 ms, as `ANALYZE` ran and the workers dropped their workspaces. A third had a delay of 46 ms then. |

Few sessions waited for a read, so cold buffers are no cause. `ANALYZE` wrote no measurable WAL.

- The session watchdog called `pg_blocking_pids` for each of 100 waiters at every poll, and so could the watchdog and the agent just after the commit. Each call takes all partitions of the lock table.
  They now skip the waiters that their session cannot block. **The gain is not shown:** the waits for `LockManager` remain, also without the checker's sampler (run 52), which makes the same calls.
- The workers now end 0.7 s later. None of the next five credits that landed had a separate delay at `ANALYZE`. The cause of that wait for the WAL is not proven.

## Runs with trials

All had `--branch-cpus 28-31` and the options above. F is 0154356f, which has E. G adds the exhausted pool and the first trials, and runs 47 to 56 had ten further trials for the table above. H adds the watchdogs' change.
I has the final trials, and J the workers' delay. K also refuses a bulk change in place. Each group of runs had its own machine. Until run 48, the tracer itself stalled the clients for about 50 ms whenever its array grew.
The steal time is in cores, in the quiet period and in the parts. The cells are p99.9 in ms, with the marks of the first table. A double dagger marks a run that was behind before its first proposal.

| Run | Version | Writes/s | Steal time | Quiet | `credit` | Other |
| --- | --- | --- | --- | --- | --- | --- |
| 37 | F | 42,000 | 1.1, 14.0 | 17 | **10,142†** | |
| 38 | F | 56,600 | 11.4, 8.1 | 4,033‡ | **10,428†** | |
| 39 | F | 42,000 | 4.8, 0.9 | 600‡ | 430† | |
| 40 | F | 56,600 | 0.7, 0.9 | 692‡ | **10,019†** | |
| 41 | F | 42,000 | 0.0, 1.0 | 6 | **310†** | The lag began during the rehearsal. |
| 42 | F | 42,000 | 0.0, 0.9 | 6 | | `large`: **399†** |
| 43 | G | 42,000 | 10.5, 12.3 | 2,451‡ | **10,174†** | No staging began. |
| 44 | G | 56,600 | 9.8, 11.3 | 2,877‡ | **10,134†** | No staging began. |
| 45 | G | 42,000 | 9.2, 10.4 | 972‡ | **6,697†** | No staging began. All files were in memory. |
| 46 | G | 56,600 | 8.5, 9.3 | 2,191‡ | **9,241†** | The same |
| 47 | G | 42,000 | 8.3, 0.8 | 1,008‡ | **1,077** | |
| 48 | G | 42,000 | 0.0, 0.0 | 5 | 54 | All files were in memory. |
| 49 | G | 42,000 | 0.0, 0.4 | 9 | 51 | |
| 50 | H | 42,000 | 0.2, 1.1 | 8 | **83†** | The lag began in the last attempt. |
| 51 | G | 42,000 | 0.0, 0.1 | 8 | 49 | Without the checker's sampler |
| 52 | H | 42,000 | 0.1, 0.0 | 8 | 43 | The same |
| 53 | G | 56,600 | 0.1, 0.7 | 10 | **66†** | No staging began. |
| 54 | H | 56,600 | 0.1, 0.1 | 12 | **36†** | No staging began. The ten further trials took the hot row to 55. |
| 55 | G | 42,000 | 0.1, 0.0 | 8 | 32 | |
| 56 | H | 42,000 | 0.0, 0.2 | 8 | 38 | |
| 57 | I | 42,000 | 0.2, 1.6 | 8 | **75†** | The trials passed, and staging ended at a later lag. |
| 58 | J | 42,000 | 0.5, 0.1 | 8 | 50 | |
| 59 | I | 56,600 | 0.4, 0.4 | 19 | 20† | `burst`: 55. No staging began. |
| 60 | J | 42,000 | 0.0, 1.1 | 8 | 47 | |
| 61 | J | 42,000 | 0.2, 0.1 | 7 | 36 | |
| 62 | J | 42,000 | 0.3, 0.1 | 10 | 56 | |
| 63 | I | 56,600 | 1.7, 2.5 | 507‡ | **5,386†** | No staging began. |
| 64 | I | 42,000 | 0.0, 5.2 | 9 | | `large`: **10,076†** |
| 65 | K | 56,600 | 0.2, 1.4 | 11 | **11,477†** | `hot-row`: **10,650†**, from its 17th second. `burst`: **11,469†**. The run reached its time limit. |
| 66 | K | 42,000 | 0.6, 1.5 | 9 | | `large`: **3,318†** |
| 67 | K | 45,400, with 5,000 on the hot row | 1.0, 1.9 | 12, and 497‡ for the hot row | **10†** | `hot-row`: **68†**. The hot row was 10 s behind in both parts. |
| 68 | K | 42,000 | 0.0, 0.1 | 7 | **86** | `hot-row`: 9. `burst`: 15. |
| 69 | K | 42,000 | 0.0, 0.1 | 6 | | `large`: 39, landed 19 s after its request |
| 70 | K | 42,000 | About 0.2 | 11 | | `large-change --rows 10000000 --no-checker --steps live`: **9,396†** |

In run 70, p99.9 was 467 ms during 81 s of staging. Customers then fell behind, and the landing removed its triggers. Its steal time is the host's figure for the whole run, and it had no tracer.

**Cost.** The trials take 0.7 s and three waits of 15 ms. At 56,600 writes/s no large change lands. Beside an exhausted pool, which can be a closed loop of many clients, a landing that blocks customers
is refused after `contention_timeout`. Each sample has a second pass over the sessions, which was not timed.

**Tests.** `exhausted_pool_test.go` in internal/cluster/primaryload, `headroom_test.go` in internal/engine/shadow, `TestWatchdogsExamineNoWaiterThatTheirSessionCannotBlock` in internal/engine/fence,
and `TestLandingsThatBlockCustomersAreRefusedBesideAnExhaustedPool` in test. The workers' delay and the agent's change have none.

## Runs with the narrower rule

Each ran `pgland-bench scorecard --parts hot-row,burst,credit,large --hot-row-rate 1600 --quiet 3s --branch-cpus 28-31`, with the branch host's files and the standbys' WAL in memory, and [64 MB of WAL buffers](segment-switch-under-locks.md).
No rule of pacing changed between them. Runs 71 to 76 are of 857dc97f, 77 to 82 of 1f0d2fb8, and 83 to 87 of 51b9d55f, each group on its own machine.
The deadline was 20 s, and 25 s from run 83 on. That of `large` was 70 to 75 s at 42,000 writes/s. At 56,600 it was 20 s, which ended before its landing began, so that column is nearly a control there.
The marks are those of the tables above. A second number is the hot row's p99.9, where only that failed. `large` has a quiet period of its own, at 6 to 15 ms.

| Run | Writes/s | Steal time | Quiet | `hot-row` | `burst` | `credit` | `large` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 71 | 42,000 | 3.3, 8.0 | 384‡ | **2,755†** | **10,232†** | **10,256†** | **10,256†** |
| 72 | 56,600 | 0.2, 0.6 | 30 | **3,717†** | **10,674†** | **11,502†** | 12† |
| 73 | 42,000 | 0.0, 0.0 | 8 | 10 | 16 | 43 | 33 |
| 74 | 56,600 | 0.1, 0.2 | 10 | 55† | **68** | **82†** | 10† |
| 75 | 42,000 | 0.0, 0.0 | 9 | 11 | 18 | 51 | 35 |
| 76 | 56,600 | 0.1, 0.1 | 10 | 14 | 24 | **66†** | 9† |
| 77 | 56,600 | 0.2, 0.2 | 16 | **4,489†** | **11,272†** | **11,543†** | 10† |
| 78 | 56,600 | 0.0, 0.1 | 9 | 15 | 27 | **136** | 9† |
| 79 | 56,600 | 0.3, 0.7 | 13 | **73†** | 22 | 30† | **563†** |
| 80 | 56,600 | 0.1, 0.1 | 16 | **46, 62** | 29 | 18† | 8† |
| 81 | 56,600 | 0.0, 0.0 | 10 | 27 | 26 | 21† | 9† |
| 82 | 45,400, with 5,000 on the hot row | 0.0, 0.0 | 9, 392‡ | **12, 8,262** | **16, 9,806** | **50, 10,027** | |
| 83 | 42,000 | 2.5, 2.9 | 203 | **436†** | **1,962†** | **6,226†** | **787†** |
| 84 | 42,000 | 3.0, 2.1 | 897‡ | **1,847†** | **2,523†** | **7,291†** | 26† |
| 85 | 42,000 | 0.4, 1.1 | 8 | **39, 125** | **109** | 19† | 36 |
| 86 | 42,000 | 0.3, 0.9 | 11 | 11 | **158** | 35† | **59** |
| 87 | 42,000 | 0.0, 0.0 | 7 | 9 | 14 | 46 | 30 |

- At 42,000 writes/s, the three runs without steal time kept P5, and landed every proposal. `credit` and `large` used `shadow`. The five runs with 0.9 cores of it or more failed.
- At 56,600, one run of eight kept P5. In runs 72 and 77, customers fell 10 s behind after 6 and 4 small landings. No proposal of `burst` or `credit` landed then, and no staging began, but the queue outlasted both parts.
- The narrower rule found the exhausted pool in runs 71 and 83. The progress lines that were kept from the other runs do not have that wait.
- The longest proven lock wait of any run was 30 ms. In run 79, p99.9 reached 563 ms while `large` was still being rehearsed.
- In runs 72, 77, 83 and 84, up to 14 transactions of a part lost their connection. The load closes one after 10 s. In run 71, customers got `40P01` seven times while they were 10 s behind during `large`. That cause was not examined.
- A time limit ended runs 71 and 83 to 86 before the result of `large` was verified. The other runs verified every result.

Runs 88 and 89 are of 2a697916, with the default deadlines. **Both failed in `credit`**, without a lock wait above 27 ms. Whether the commits since 51b9d55f contributed is unknown, because the two were not run alternately.
In run 88, the credit and six of 120 small proposals did not land within their deadlines. Both verified every result.

| Run | Writes/s | Steal time | Quiet | `hot-row` | `burst` | `credit` | `large` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 88 | 42,000 | 0.1, 0.2 | 9 | 17† | 20 | **119†** | 55 |
| 89 | 42,000 | 0.0, 0.1 | 7 | 11 | 20 | **70** | 44 |

## What is still open

- No load has five consecutive runs that keep P5.
- Headroom is tested once. A primary that loses it later keeps the triggers until customers lag, and for 4 s from a million rows (runs 50, 57, 64, 66 and 70). Those runs had no control without a proposal.
- Small landings get no trial (runs 65, 67, 72 and 77). The last attempt's insert is not interrupted.
- A swap leaves p99.9 at the limit, and exceeded it in run 68.
- A small pool, or one that queues only for rows, can still be its own baseline.
