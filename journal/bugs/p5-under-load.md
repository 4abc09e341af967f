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

**Open.**

- Headroom is measured only by a lag, so the first one is not prevented. The last attempt's insert of 25,000 rows is not interrupted.
- A load that is behind from its start has no healthy baseline, and landings ran beside it (runs 25, 26, 29 and 36).
- The swap delays customers by 70 to 120 ms at most, which puts p99.9 at the limit even at 42,000.
- `large` has no run without steal time.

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
