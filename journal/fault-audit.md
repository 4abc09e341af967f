# The fault audit

[The last section](#after-the-redesign-of-the-swap) has the newest runs. The first ones describe the audit of c0a533a.

## Method

A model that wrote none of the product listed the promises of the design, the README and `docs/`, and
checked them against what clients sent and received. [checker.md](checker.md) describes the checker, and
[fault-audit-first.md](fault-audit-first.md) the runs on earlier code. A second model that did not write
the changes to the checker read them for strictness. The author of the `shadow` strategy added its fast
comparison of swapped tables, which the first auditor read.

All runs used PostgreSQL 18.6, Patroni 4.1.4 where noted, default server settings and eight proposal
authors, on virtual machines (AMD EPYC).

- **One machine:** `pgland-bench faults --authors 8 --proposals 0`, with the whole cluster and the checker on
  8 cores. Unless noted: three nodes, 20,000 accounts and 2,000 writes/s. "Failovers only" is
  `--kinds failover_after_kill,failover_after_pause,failover_after_partition,failover_after_power_loss,old_primary_running`.
  The first audit did not record that list for seed 143, so its order may differ.
- **Separate machines:** `pgland-bench check --authors 8 --rate 4000 --database-faults --resume-limits` on
  60 MB. Each Patroni node, the branch host and the client with etcd had 4 cores, and each of two servers
  had 2. An outside tool injected the faults on a fixed schedule. Power loss dropped unsynced writes, also
  on the branch host. A script rebuilt any standby that had not streamed for 35 s.

The final schedule had 17 faults:

| Target | Faults |
| --- | --- |
| Servers | Two power losses, two partitions, a pause, and a partition from the standbys that are not first in line for promotion |
| Primary, with failover | Two power losses, a partition, and a partition in one direction |
| Primary, without failover | A partition from all standbys. Twelve steps of the clock by 3 s, back while a landing was open and then forward. A disk at 300 IOPS, then at 2 MiB/s. Eight busy loops on its 4 cores for 60 s. |
| Others | Power loss of the branch host, and of those standbys |

## The promises

| Promise | Evidence in the record |
| --- | --- |
| One verdict, the same from every server and after any failover. No proposal stays open. | The commit log against every response, and each server's final list |
| No verdict is reported before a majority has it. Branch hosts and the feed do not count. | The nodes' flush positions at each first response to submit, get, land or cancel |
| An acknowledged submission is stored. A retry makes no second proposal. | The final lists, and files that occur twice |
| `land` reconnects and reports the verdict. | Every author got one. |
| A branch point is never earlier than the submission. | Each probe has a check for the previous probe's row. |
| A landing equals its execution at its commit point, with the verdict's `now()`. Its checks hold there. | Re-execution of every landing |
| The drift limit holds on every landing. | Logged counts against the rehearsal that the client saw. One kind of proposal drifts on purpose. |
| No customer write is lost. A stale constant, a failing check or a reused key refuses. | Acknowledged commits in the log. No invalid proposal landed, and one of each exclusive pair at most. |
| Readers see all or nothing, on every node and across a swap. | Three kinds of readers, some of which roll back to a savepoint |
| Effects follow a majority, match what landed, and never come from a refusal. An email is sent at most once, or is in doubt. | The receivers' log against the effect queries |
| No customer waits 50 ms for a landing, even with the server paused, or gets an error but 40001. | Samples of lock waits, and the customers' errors |
| A node or branch host with an old or empty disk catches up. | Those faults, then a landing. At the end `amcheck`, and equal rows on all nodes. |
| Landings resume 3 s after losing a server, and 2 s after a new primary accepts commits. | One timed proposal for each such fault. On separate machines, five timed proposals a second. |
| No promise needs synchronized clocks. | Clock steps |
| Shadow objects and slots are removed after any crash. | The catalogs at the end |
| The audit trail has each submission and each verdict once. (Added in this audit.) | The trail against the proposals, at the end |
| Customers' transactions depend on no pgland process. (Added.) | Their errors while every server is stopped, before each failpoint |
| `cancel` returns the verdict that came first. Webhooks are signed. (Added.) | One proposal in twenty is cancelled while it runs. The receiver rejects a wrong signature. |

These promises have only their own tests, and were not checked under random faults:

| Page | Promises |
| --- | --- |
| review.md, api.md | Approval, its rules, scopes, redaction, and that a 4xx response changes nothing |
| proposals.md, architecture.md | Privileges, forbidden calls, and the overwrite rule beyond one stale constant |
| recorded-branches.md, mcp.md | A record survives a failover. Reads become assertions. |
| maintenance.md, compatibility.md | Restores, upgrades, poolers, dumps, logical subscribers, schema changes, PostgreSQL 17 |
| landing.md, replication.md | Fences take at most 10% of the time. The feed's slot retains at most 4 GiB. |
| branches.md | Isolation of a branch, its limits, `allow_old_data`, several hosts that feed each other |
| effects.md | Fairness between destinations. `failed` after a 5xx reply. |

## The final rounds

There were three, because the first two found defects. 4fb4052 fixed the feed's stall, and also added a
pause between fences while customers' row queues are long. b1928b5 fixed the violation of P3. "Open" means
`allow_open_snapshots`, with readers whose snapshots are always long. A wait is given by the greatest lower
and the greatest upper bound. Every run that was started is listed.

| Commit | Seed | Cluster | Faults | Proposals | Valid ones landed | `shadow` landings | Wait in ms (undecided) | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b1928b5 | 142 | Patroni, 5 nodes | 29 | | | | | **No verdict:** no swap in 4 minutes |
| b1928b5 | 143 | Patroni, failovers only | 20 | 1,343 | 1,148 of 1,149 | 9 | 41 to 49 (0) | passed |
| b1928b5 | 323 | plain, 10,000 writes/s | 45 | 1,715 | 1,441 of 1,444 | 9 | 37 to 42 (0) | passed |
| b1928b5 | 331 | plain | 60 | 2,827 | 2,379 of 2,383 | 18 | 36 to 42 (0) | passed |
| b1928b5 | 332 | plain, standbys only | 70 | 2,459 | 2,124 of 2,124 | 17 | 36 to 50 (1) | passed |
| 4fb4052 | 142 | Patroni, 5 nodes | 29 | | | | | **No verdict:** no swap in 4 minutes |
| 4fb4052 | 143 | Patroni, failovers only | 20 | 1,416 | 1,209 of 1,211 | 9 | 38 to 44 (0) | passed |
| 4fb4052 | 305 | plain, 200,000 accounts, 4,000 writes/s | 45 | 1,434 | 1,210 of 1,210 | 15 | 35 to 44 (0) | passed |
| 4fb4052 | 306 | Patroni, open | 45 | 1,938 | 1,640 of 1,643 | 22 | 45 to 48 (0) | passed |
| 4fb4052 | 311 | 5 separate nodes | 17 | 922 | 808 of 810 | 0 | 100 to 120 (151) | **P5** (13) |
| 4fb4052 | 312 | 3 separate nodes, open | 17 | 2,081 | 1,805 of 1,806 | 17 | 54 to 74 (61) | **P5** (1); **leader 4.4 and 4.6 s** |
| 4fb4052 | 321 | plain | 50 | 2,528 | 2,171 of 2,173 | 24 | 36 to 43 (0) | passed |
| 4fb4052 | 322 | plain, open | 68 | 2,767 | 2,349 of 2,354 | 33 | 36 to 45 (0) | passed |
| 4fb4052 | 323 | plain, 10,000 writes/s | 45 | 1,417 | 1,179 of 1,182 | 10 | 38 to 44 (0) | **P3** |
| 4fb4052 | 324 | Patroni | 45 | 1,681 | 1,433 of 1,435 | 12 | 35 to 44 (0) | passed |
| 029d097 | 142 | Patroni, 5 nodes | 40 | 1,715 | 1,452 of 1,456 | 7 | 39 to 48 (0) | passed |
| 029d097 | 143 | Patroni, failovers only | 20 | 1,621 | 1,383 of 1,385 | 13 | 36 to 45 (0) | **P3** |
| 029d097 | 301 | plain | 50 | 2,641 | 2,308 of 2,310 | 22 | 30 to 37 (0) | passed |
| 029d097 | 302 | plain, open | 68 | 2,984 | 2,536 of 2,541 | 34 | 37 to 41 (0) | passed |
| 029d097 | 303 | plain, 10,000 writes/s | 45 | 1,736 | 1,489 of 1,491 | 14 | 39 to 52 (2) | passed |
| 029d097 | 304 | Patroni | 45 | 1,299 | 1,133 of 1,134 | 12 | 39 to 45 (0) | passed |
| 029d097 | 305 | plain, 200,000 accounts, 4,000 writes/s | 36 | | | | | **No verdict:** `shadow` starved, then the feed stalled |
| 029d097 | 306 | Patroni, open | 2 | | | | | **No verdict:** the feed stalled |
| 029d097 | 311 | 5 separate nodes | 17 | 1,471 | 1,275 of 1,276 | 2 | 61 to 73 (48) | **P5** (2 landings); **leader 3.1 and 3.4 s; failover 2.4 s** |
| 029d097 | 312 | 3 separate nodes, open | 17 | 2,454 | 2,105 of 2,111 | 23 | 55 to 62 (9) | **P5** (2); **leader 4.2 and 4.8 s** |

Each refused valid proposal had `drift none`, except one refusal for contention in seed 311 on 4fb4052.
The checker's large probes are not in that column, and at least two of them were refused.
In seed 311 on 029d097, a third node became the primary, so the later faults that were meant for the
primary hit standbys, and one partition cut both servers from the primary. The checker reported that as a
leader's loss of 21.6 s, which it was not. One standby of seed 312 lost two thirds of its CPU time to the host.

## Runs before the final code

P1 to P4 held in each.

| Commit | Seed | Cluster and faults | Proposals | Valid ones landed | Wait in ms (undecided) | Resume limits |
| --- | --- | --- | --- | --- | --- | --- |
| 09cae31 | 142 | Patroni, 5 nodes, 40 faults, the old sampler | 1,318 | 1,099 of 1,102 | 38 to 49 (0) | met |
| df245a5 | 142 | The same, the new sampler | 1,413 | 1,169 of 1,172 | 44 to 52 (1) | met |
| 42eaee4 | 142 | The same | 1,875 | 1,573 of 1,577 | 38 to 46 (0) | met |
| 24ed3b7 | 143 | Patroni, 20 failovers | 1,061 | 904 of 905 | 40 to 47 (0) | **2 missed, up to 2.20 s** |
| 9600c30 | 143 | The same | 1,061 | 914 of 915 | 41 to 47 (0) | **1 missed, 2.003 s** |
| 42eaee4 | 143 | The same | 1,174 | 1,006 of 1,006 | 38 to 44 (0) | met, at most 0.91 s |
| df245a5 | 142 | 5 separate nodes, no fault | 451 | 390 of 390 | 34 to 45 (0) | |
| df245a5 | 201 | The same, 4 to 64 busy loops in one session | 640 | 541 of 541 | 48 to 64 (16) | |
| df245a5 | 202 | The same, disk at 1,500 and 300 IOPS, 8 and 2 MiB/s | 613 | 509 of 509 | 38 to 47 (0) | |
| 135c8cd | 203 | The same, 13 faults, the last one 8 busy loops | 798 | 693 of 695 | **58** to 72 (29) | **failover 3.6 s** |
| 1c2c2de | 201 | The same, 8 busy loops throughout | 105 | 84 of 84 | **57** to 78 (43) | |
| 42eaee4 | 203 | The same, 9 faults, the last one 8 busy loops | 842 | 725 of 725 | 39 to 49.8 (0) | met |

Two more runs were stopped without a verdict, to change to newer code: seed 142 after about a minute, and
a run on separate machines whose faults had not been scheduled.

## Findings

| Finding | Evidence | Outcome |
| --- | --- | --- |
| Long waits come from missing CPU time, not from the lock manager. | Of 35 landings above 40 ms, nearly all were runnable without a CPU, and needed 10 to 25 ms more to act on their deadline. The watchdog was delayed alike. 13 were a bulk `UPDATE` before its fence. | Steps before the fence get two thirds of the wait, and the deadline shrinks with the measured scheduling delay. |
| No deadline holds 50 ms on an overloaded primary. | With the shorter deadline, 8 waits still exceeded it. One descheduling lasted 28 to 55 ms. | Landings that would block customers wait above `max_scheduling_delay`. |
| After a failover, a one-row proposal waited behind older ones that kept failing. | 1.6 s on one machine, and 12 s on separate ones | Quiet rows pass landings that wait for `fence_share`, and a retry queues at the back. |
| Overlapping snapshots starve the swap. | Once it waited for open snapshots, one reader per node with snapshots of up to 200 ms left one `shadow` landing in 790 s. | Not fixed. `allow_open_snapshots` avoids it. The checker's readers now leave gaps, which is an easier workload for progress, and some runs keep the old readers with that setting. |
| The change feed fell to 37 KB/s, and stayed there. | In two runs, every slow proposal waited for the feed. `ss` showed a window of 7,406 bytes and a segment size of 7,425, so the sender sent one segment per 200 ms timer. I first suspected dropped segments. | The segment size is limited with the 8 KiB buffer. It did not recur. |
| A reader on a standby saw half of a `shadow` landing, twice. | `COPY`, `ROLLBACK TO SAVEPOINT`, `COPY`. The standby had refused a connection while it started, so the swap ignored it for 10 s, in which it began to serve readers. | Only a timeout excludes a node. Seed 332, with 70 faults of standbys, passed. |
| A slow disk alone did not break P5. | Customers' commits stall, but the landing's commit is asynchronous and the data was in memory. | Data larger than memory was not tested. |

What was wrong in the tests:

- Busy loops started from one shell made little difference whether there were 16 or 64, probably because Linux
  schedules a session as one group. With one session each, eight broke P5.
- A primary that was away for 18 s was not replaced. The schedule assumed a `ttl` of 8 s, but Patroni 4.1.4
  acted after about 20 s.
- `--resume-limits` first skipped the request in flight, and timed the next one from before it was sent.
  It reported 16 s for the miss that the suite's definition puts at 3.6 s.

## Open at c0a533a

- **P5 does not hold on a 4-core primary at 4,000 writes/s.** All four runs on separate machines broke it, with
  18 landings in all. Five were under the busy loops, with the worst wait, and the others were not. Several came
  within seconds of a change of leader or primary. The landing was runnable without a CPU, or waited for the lock
  manager. The hold on CPU time needs two bad probes, so it misses short peaks. Such a primary is 60% busy on average,
  and it also runs the checker's readers, its sampler and the test network's tunnel. A primary with more cores on its own
  machine was not audited.
- **A proposal that is being rehearsed again on a lost server resumes after 4.2 to 4.8 s**, because its rehearsal is
  taken over after 4 s. Other landings resume after 2 s. One more miss, 3.1 s, waited 1.1 s for its first attempt, and one of
  3.4 s came during clock steps.
- **`shadow` starves with five nodes that have readers.** Its fences time out, or a standby's replay is behind. Seed 142
  passed on 029d097 and ended without a verdict on both later commits, so the pause that 4fb4052 added is a suspect.
  Seed 311 had no `shadow` landing in 17 minutes.
- The wait for a lagging feed ignores `contention_timeout`, so only the deadline of one hour ends it.
- A `shadow` attempt sometimes fails with `invalid value for parameter "temp_buffers"`, and is retried.
- Separate machines were not run on b1928b5.

## After the rewrite of sessions, fences and landings

A model that wrote none of those parts ran these, each on its own virtual machine with 8 cores and one disk, with node agents.
No second model has read its changes to the checker. Some builds had checker changes that were committed just afterwards.
Separate machines and runs without agents were not repeated.

### Changes to the checker

| Change | Reason |
| --- | --- |
| p99.9 is compared between interleaved periods, also for the hot row. | Lock waits miss triggers, queues and WAL. |
| A backlog counts against the proposals, and no quiet period starts during one. | The first version ended that wait after 30 s. Its baseline then had 5.3 s. |
| The work directory is flushed first, and a baseline over 50 ms is undecided. | Stalls of up to 500 ms in quiet periods let five runs pass. I suspect the writeback of the checker's copy. |
| Every second large probe is forced to `shadow` by its title. | Two runs never reached a failpoint, and I guessed that the planner avoided `shadow`. The main cause was starvation. |
| The `COPY` readers leave no gaps for the other probes. | This restores part of the original workload. Outside failpoint faults, none of those probes landed while the readers ran, and four were refused. |
| A missed failpoint fails the run after 3 minutes, but the run is still validated. | Such runs used to discard their evidence. |
| New faults: kill and pause of the agent, and `landing_after_early_steps`. | Old seeds need `--kinds` with the old list to draw the same faults. |
| Process tests use the default fence and 50 ms on 8 cores. | On idle machines, three runs had no violation. Two failed on outdated tests, and the last passed, on 6947b5f. The five defects were caught. The test that needs the repository's history was skipped. |

Debian 13 has Patroni 4.0.7, with which the suite resumes the stale leader. `TestPatroniFaults` and seed 143 passed with it.

### Fault runs

"Other kinds" leaves out the `shadow` failpoints, which is an easier workload for progress.

| Commit | Seed | Authors and cluster | Faults | Valid ones landed | `shadow` landings | Wait in ms (undecided) | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| e9fbe4d | 414 | 1, failovers and `shadow` failpoints | 8 | 88 of 88 | 2 | 41 to 63 (1) | **1 `shadow` failpoint missed**, no violation |
| e9fbe4d | 413 | 2, other kinds, no full disks | 24 | 104 of 104 | 2 | 35 to 39 (0) | passed |
| e89d64b | 406 | 8, other kinds | 40 | 465 of 469 | 3 | 31 to 41 (0) | passed |
| e89d64b | 411 | 4, other kinds, no full disks | 28 | 220 of 221 | 2 | 32 to 44 (0) | passed |
| e89d64b | 412 | 4, the same with Patroni | 16 | 192 of 192 | 1 | 32 to 40 (0) | passed |
| c10362a | 409 | 1, `shadow` failpoints only | 14 | 202 of 202 | 16 | 31 to 40 (0) | passed |
| 99e5328 | 323 | 8, 10,000 writes/s | 45 | 1,357 of 1,359 | 2 | 34 to 46 (0) | **3 `shadow` failpoints missed**, no violation |
| 99e5328 | 305 | 8, 200,000 accounts, 4,000 writes/s | 17 | | | | **No verdict:** missed failpoints, and then a small proposal took over 60 s |
| 99e5328 | 405 | 8, other kinds, 4,000 writes/s | 40 | 593 of 595 | 2 | 41 to 47 (0) | passed |
| 99e5328 | 406 | 8, other kinds | 40 | | | | **No verdict:** the machine's disk filled up, with files of earlier runs on it |
| 99e5328 | 408 | 8, `kill_receiver` only | 22 | 255 of 256 | 3 | 36 to 45 (0) | passed |
| 66c5c8b | 404 | 8, agent faults, `--gapless-readers` | 25 | 199 of 199 | 1 | 41 to 57 (9) | passed; the forced probe was refused |
| 76996bb | 403 | 8, the new kinds | 14 | 101 of 103 | 1 | 36 to 49 (0) | passed |
| 76996bb | 142 | 8, Patroni, 5 nodes | 3 | | | | **No verdict:** no swap in 4 minutes |
| 9b0c8d6 | 143 | 8, Patroni, failovers only | 20 | 1,455 of 1,457 | 5 | 39 to 72 (14) | passed |
| 9b0c8d6 | 401 | 8, servers and standbys | 6 | 87 of 88 | 1 | 29 to 43 (0) | passed |
| 9b0c8d6 | 305, 402 | 8, no loop files | 4, 1 | | | | **No verdict:** a missed `shadow` failpoint |
| c0a533a | 402 | 8, as a control | 3 | | | | **No verdict:** no swap in 4 minutes |

I stopped these unvalidated, each after a long wait for a `shadow` failpoint: 323 on 9b0c8d6; 305, 323 and 402 on 76996bb; 405 to 407
on f5f2763; 409 on 4a62f45; and 142 on c10362a, after 14 faults. I also stopped 142 on 9b0c8d6, to change to newer code. Seeds 306, 311 and 312 were not repeated.

### Latency without faults

Each cell has p99.9 in ms, without and with proposals. Bold is a violation. No sampled lock wait reached 50 ms. `staging` ran with `--no-checker`.

| Scenario | Commit | Transactions | Hot row | Landed |
| --- | --- | --- | --- | --- |
| `staging` | c0a533a | **15, 398** | 6, 18 | 3 of 3 in 24 s |
| | 6a6e25b | **27, 366** | 8, 16 | 3 of 3 in 119 s |
| | c10362a | **17, 396** | 6, 15 | 3 of 3 in 118 s |
| `live-table` | c0a533a | 10, 57 | **11, 1,030** | 6 in 35 s |
| | 4a62f45 | **11, 96** | **15, 3,688** | 1 in 130 s |
| | e89d64b | 10, 49 | **794, 7,565** | 0 in 130 s |
| | 6947b5f | 13, 45 | **22, 8,888** | 6 in 96 s |
| | e9fbe4d | **8, 63** | **1,576, 10,191** | 5 in 200 s |
| | e9fbe4d, on the machine of c0a533a | 6, 39 | **4, 924** | 6 in 24 s |
| The same, hot row at 2,100/s | c0a533a | **10, 78** | **6, 1,761** | 5 in 90 s |
| | 4a62f45 | 8, 44 | **6, 519** | 0 in 130 s |
| | e9fbe4d, on another machine | 12, 51 | **9, 5,505** | 6 in 55 s |
| `mixed`, 200 at 4,000 writes/s | c0a533a | 108, 114; 439, 69; 541, 36 | At most 37 | All, in 39, 46 and 39 s |
| | 66c5c8b | **41, 99** | 35, 39 | All, in 64 s |
| | 99e5328, 4a62f45 | 518, 101; 184, 65 | At most 32 | All, in 74 and 53 s |
| | c10362a | **12, 105** | 7, 27 | All, in 51 s |
| | e9fbe4d | 50, 95 | 6, 28 | All, in 69 s |
| `mixed`, 400 at 10,000 writes/s | 9b0c8d6 | **19, 304** | **13, 68** | All, in 259 s. I stopped c0a533a at 10 s of backlog. |

- The machines differed in speed. The two baselines of over 700 ms come from one machine, which did not sustain 5,000 writes/s on the hot row.
- `staging` first ran at 4,000 writes/s, which left no headroom. Its peaks are now I/O stalls in the second of the swap, with little WAL.
  Freeing the old files on a disk that all nodes share is my guess.
- `live-table` first computed every row from the hot row (`--kinds bulk_live_hot_value`). c0a533a could not stage that, so three runs
  showed no violation. Both it and 66c5c8b refused that proposal for contention.

### Open after those runs

- `shadow` on small tables starves, mostly because its fences give way to a waiting customer. CPU pressure was 58 to 78%.
- A hot row still falls a second or more behind in `live-table`.
- Small proposals took up to 8 minutes in seed 305, across several faults.

## After the redesign of the swap

A model that wrote none of the code under test ran these. It made two fixes of its own, which are marked below.
No second model has read those, or its changes to the checker. The machines were as before, with Patroni 4.1.4.

### Changes to the checker

| Change | Reason |
| --- | --- |
| Readers never leave gaps. Each node has a second reader, which uses prepared statements, `EXECUTE`, cursors, functions and REPEATABLE READ updates. | The marker and the guard each defend different statements. A test replaces a table's file by `TRUNCATE`, and every kind must report it. |
| Large probes also update one of two counter tables. Only one has a STABLE function. | Tables that only receive inserts are no longer swapped, so the old readers would have tested nothing. The function makes half of the swaps use the mirror. |
| The errors of the marker and the guard count as violations, unless `pg_class` shows another file than at the transaction's start. | The redesign had excused the marker's error for every `COPY`. |
| A REPEATABLE READ update may fail at the start of the mirror. | My first version required a swap for that documented error too, which gave the "false P3" results below. |
| Eleven faults have a variant `_at_swap`. | Failpoints stop only a server. These hit the database inside the fence, or just after its commit. |
| Four proposals are submitted just before each loss of a leader and each failover. | Only landings were timed. The limit applies to the start of the rehearsal that succeeds, and its end is reported. In an `_at_swap` fault they have often ended before it. |
| Row images use one time zone. | A proposal that set the time zone made equal instants differ. |
| Only a file with `pgland:batch` may land without a transaction. | The checker had trusted the server's word that a proposal is a series. |

### Tests that had become easier

| Test | Judgement |
| --- | --- |
| The negative control of the savepoint readers repeated up to five times. | Its cause also let the positive cases pass on a standby that had not replayed the swap. Now a landing counts only if the node has replayed it, and the control must succeed on the first such landing. The READ COMMITTED case looked for a value that could not occur, and now requires one state. |
| The deadlock test accepts a retry. | Right, because a landing now repeats from a savepoint. The customer must still get no error, and the new final balance proves one execution after the customer's write. |
| Two repair cases compare counts of entries. | Right. Any member of a group of equal keys can give it its text. Their rows are still compared with the original SQL's. |
| The promotion test hides its standbys. | Right for its subject, which is a write on the promoted node. Its assertions are unchanged, and the `_at_swap` failovers cover a leader that knows the standbys. |
| One test no longer reads a landed row's `xmin`. | Right, because rows are written in a subtransaction. The checker proves from the commit log that they commit with the verdict. |
| A series test had a 250 ms fence on every machine. | Restored. Every test in `test/` now has the default fence and 50 ms on 8 cores. The differential test keeps a fence of 2 s, and does not check P5. |
| The test of slow searches waits until old snapshots have ended, instead of requiring none. | Acceptable, because kept views now hold one. No test limits its age. |

### Findings

| Finding | Evidence | Outcome |
| --- | --- | --- |
| A one-row landing queued behind every older bulk change on its table. | 2 to 6 s without any fault, and so over 4 s after the loss of a leader | It waits for one. (My fix.) |
| The loss of a branch host during a late comparison made `shadow` decline. | Seeds 306 and 512 | The comparison is repeated. |
| Each timeout of a swap's fence ended the attempt. | 10 to 20 attempts for a swap, each with a new session and a queue | The fence is repeated in the same session. |
| Each timeout at the gate ended an attempt in place. | 2,500 failed attempts for 1,250 landings in seed 305 | It is repeated from the savepoint. |
| A two-row proposal was rehearsed again after a change of leader. | Its search had counted as slow on a starved branch host. | Only views that the plan uses are kept. |
| A development cluster's Patroni replica never started if its backup began during a landing. | Seed 143. A landing overflows the cache of subtransactions, and such a standby accepts connections only after later WAL. | The script stops at consistency. (My fix, reproduced by hand with an open transaction of 100 subtransactions.) |
| `dev up --patroni` failed as root with Patroni 4.1.6. | The first start of seed 142 | Fixed |

### Runs with the new readers

Every run that was started is listed, newest first. Old seeds had their old options and `--kinds`, with the renamed failpoint in its old position.
"At swaps" is `--authors 1 --nodes 5 --force-swaps --accounts 5000`, with the eleven `_at_swap` faults and both signals at the last four `shadow` failpoints.
Seed 501 had 20,000 accounts. The runs on 3fc12c9 had the old readers, without gaps. Those listed under 510b305 and b026f2f were built before
those commits were rebased. The scripts of the first runs on separate machines were lost, so I rebuilt their 17 faults from the table above, within 10 minutes.
Three of four failover faults hit the primary in seed 311, and two in the first run of seed 312. Seed 201 was not repeated, nor those that had passed since their failure (203, 405, 409).

| Commit | Seed | Cluster | Faults | Writes/s | Valid ones landed | Swaps | Wait in ms (undecided) | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 671dbef | 508 | 5 nodes, at swaps | 38 | 1,858 of 2,000 | 381 of 382 | 53 | 30 to 37 (0) | passed |
| 93c752f | 142 | Patroni, 5 nodes | 40 | 1,745 of 2,000 | 842 of 842 | 15 | 30 to 46 (0) | passed |
| 93c752f | 305 | 200,000 accounts | 45 | 3,300 of 4,000 | 913 of 915 | 19 | 33 to 58 (1) | passed |
| 93c752f | 306 | Patroni | 45 | 1,779 of 2,000 | 964 of 966 | 19 | 32 to 46 (0) | passed |
| 93c752f | 311 | 5 separate nodes | 17 | 2,040 of 4,000 | 751 of 751 | 17 | 36 to 82 (24) | **leader 4.7 and 3.7 s** |
| 93c752f | 312 | 3 separate nodes | 17 | 2,432 of 4,000 | 867 of 869 | 16 | 72 to 75 (13) | **P5** (2 waits); **leader 4.3 and 3.3 s** |
| 93c752f | 323 | plain | 45 | 3,990 of 10,000 | 832 of 833 | 14 | 32 to 40 (0) | **P1:** a landing hung, and nine proposals stayed open; `amcheck` rejected the open copies |
| 93c752f | 406 | plain | 40 | 1,873 of 2,000 | 499 of 500 | 9 | 30 to 40 (0) | passed |
| 93c752f | 407 | plain | 30 | 1,974 of 2,000 | 753 of 755 | 11 | 29 to 38 (0) | passed |
| 93c752f | 505 | 5 nodes, at swaps | 38 | 1,820 of 2,000 | 321 of 321 | 50 | 30 to 46 (0) | passed |
| 93c752f | 506 | 5 nodes, at swaps | 38 | 1,866 of 2,000 | 191 of 191 | 39 | 32 to 52 (2) | passed |
| 93c752f | 507 | 5 nodes, at swaps | 38 | 1,910 of 2,000 | 200 of 200 | 40 | 31 to 37 (0) | passed |
| 93c752f | 513 | Patroni, 50 kinds | | | | | | **Two waits of over 3 minutes for a swap or a failpoint; failover 2.3 s; leader 3.1 s.** Stopped unvalidated, for lack of time. |
| 93c752f | 514 | Patroni, the other 33 | 33 | 1,753 of 2,000 | 896 of 896 | 18 | 32 to 42 (0) | passed |
| b026f2f | 143 | Patroni, failovers only | 20 | 1,072 of 2,000 | 854 of 855 | 16 | 30 to 49 (0) | passed |
| b026f2f | 504 | 5 nodes, at swaps | 38 | 1,886 of 2,000 | 185 of 186 | 31 | 32 to 40 (0) | passed |
| b0b89c4 | 142 | Patroni, 5 nodes | 40 | 1,715 of 2,000 | 917 of 919 | 14 | 34 to 50 (1) | passed |
| b0b89c4 | 305 | 200,000 accounts | 45 | 2,836 of 4,000 | 885 of 888 | 14 | 40 to 51 (1) | passed |
| b0b89c4 | 503 | 5 nodes, at swaps | 38 | 1,915 of 2,000 | 164 of 164 | 32 | 30 to 44 (0) | passed |
| b0b89c4 | 511 | all 83 kinds | 83 | 1,890 of 2,000 | 1,918 of 1,922 | 38 | 35 to 46 (0) | passed |
| b0b89c4 | 512 | Patroni, all 83 kinds | | | | | | **No verdict:** the replica never started, at fault 39 |
| 92e2b44 | 502 | 5 nodes, at swaps | 38 | 1,876 of 2,000 | 255 of 255 | 35 | 29 to 42 (0) | passed |
| 92e2b44 | 143 | Patroni, failovers only | | | | | | **No verdict:** the replica never started, at fault 2 |
| 2cd3119 | 402 | plain | 35 | 1,918 of 2,000 | 564 of 565 | 6 | 31 to 43 (0) | passed |
| 2cd3119 | 414 | 1 author | 8 | 2,001 of 2,000 | 71 of 71 | 9 | 24 to 32 (0) | passed |
| 2cd3119 | 511 | all 83 kinds | | | | | | Stopped at fault 63 for newer code, after a wait of 182 s for a failpoint |
| 2cd3119 | 512 | Patroni, all 83 kinds | | | | | | Stopped at fault 31 for newer code, after two waits of over 3 minutes for a swap |
| 510b305 | 501 | 5 nodes, at swaps | 19 | 1,887 of 2,000 | 171 of 171 | 19 | 32 to 37 (0) | false P3 |
| 510b305 | 142 | Patroni, 5 nodes | 40 | 1,744 of 2,000 | 908 of 910 | 10 | 32 to 45 (0) | false P3 |
| 510b305 | 306 | Patroni | 45 | 1,698 of 2,000 | 1,280 of 1,285 | 12 | 33 to 69 (26) | false P3; **4 failpoints missed; failover 2.2 s** |
| 510b305 | 312 | 3 separate nodes | 17 | 2,149 of 4,000 | 1,005 of 1,006 | 13 | 35 to 80 (33) | false P3; **leader 4.3 to 9.4 s, four times; failover 2.7 s** |
| 3fc12c9 | 305 | 200,000 accounts | 45 | 2,205 of 4,000 | 836 of 840 | 11 | 40 to 70 (31) | **a failpoint missed; leader 4.1 s; failover 2.5 s; three proposals outlasted the run, which counts against P1** |
| 3fc12c9 | 323 | plain | 45 | 2,919 of 10,000 | 603 of 608 | 12 | 34 to 46 (0) | passed |
| 3fc12c9 | 142 | Patroni, 5 nodes | | | | | | The cluster did not start |

### Still open

- **A landing in place can hang, and every overlapping proposal then waits.** In seed 323 nine stayed open for the last 9 minutes. The session's log shows a
  statement timeout, a cancellation of the next try, and then nothing. By reading, `restoreSavepoint` consumed the watchdog's notice after the first try,
  and `takeInterrupt` waited without a timeout for a second one. I had no stack dump, and did not reproduce the race.
- `amcheck` found one row without index entries in each copy of that run's open `shadow` landing, and none in a live table. Those are probably the placeholders, which have none by design.
- **A swap that needs the mirror can starve on a saturated machine.** In seed 513 one probe had not landed after 11 minutes of faults.
  No run with Patroni and all kinds of faults has passed.
- **On separate machines, landings resume up to 4.7 s after the loss of a leader.** That time runs from the previous verdict. It includes the client's
  timeout of up to 2.5 s, and a new rehearsal if no timed proposal is ready. I did not establish which of these caused the last misses.
- **A read from a disk at 300 IOPS held a row lock for 72 ms** in seed 312. Twelve sessions that no landing blocked stalled as long.
- Steps of the primary's clock by 3 s change the leader.
- With eight authors the machines were saturated, and most did not sustain the offered rate. Seed 323 therefore says little about 10,000 writes/s.
- A standby that starts while landings are open accepts queries later, because each overflows the cache of subtransactions. The delay was not measured.

## Every kind of fault, after the fixes of the known bugs

A model that also wrote fixes ran these, with `--proposals 0 --faults 83` and the seeds' old options. The suite now reports the slowest small proposal, and is otherwise unchanged.
Each run had 10 of 32 cores of a virtual machine on which other tests ran, so the load average was mostly above 100. Linux reports the CPU pressure of the whole machine, so pgland's limits for overload often applied.
My own tests used some of the 10 cores during every run. Every run that was started is listed.

| Commit | Seed | Faults | Valid ones landed | Swaps | Wait in ms (undecided) | Result |
| --- | --- | --- | --- | --- | --- | --- |
| dcf12dc | 402 | 83 | 1,855 of 1,862 | 35 | 33 to 53 (1) | passed |
| dcf12dc | 414 | 4 | | | | Stopped, because it overloaded the cores that it shared with seed 402 |
| f7959bc | 305 | 83 | 1,918 of 1,926 | 29 | 32 to 53 (1) | passed. Its last 10 faults ran beside the whole test suite. One large probe was [refused](bugs/comparison-timeout.md). |
| b5deb46 | 142 | 22 | | | | **Three waits of 3 minutes for a swap or a failpoint.** Stopped unvalidated, for lack of time. |
| 14d383e | 414 | 72 | | | | **One wait of 3 minutes for `landing_after_early_steps`.** Stopped unvalidated, for lack of time. |

Seed 323 was not run, for lack of time. The waits in the stopped runs are inferred from the faults' durations, because the suite lists its problems only at the end.
In seed 414 swaps landed throughout that wait. Its one author probably submitted too few proposals with early steps, but I did not check that.

Seed 142 ran beside the whole test suite, which used all 32 cores, and for 11 minutes beside the validation of seed 305. One swap with a mirror took 6.5 minutes and nine recorded attempts, of which seven
exceeded their deadline while committing. In the last wait, the primary's log shows a failed try of some landing about every 3.5 s, and no attempt of the swap was recorded for over 2 minutes.
I infer that the pause under CPU pressure, which all landings share, and the penalty for repeated failures left it too few fences. I took no stack dump, so a hang is not excluded.
I did not change those limits: they protect customers, and no time remained for a run that would verify a change.

## The three remaining seeds

A model that also wrote [one fix](bugs/retry-penalty-starved-landings.md) ran these one after another, with the same options and an unchanged suite. Each had 10 of 32 cores, and other tests used the rest.
A script read the open proposals from the primary every 10 s. Every run that was started is listed.

| Commit | Seed | Faults | CPU pressure in %: median (highest) | Longest fault | Valid ones landed | Swaps | Wait in ms (undecided) | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 98325d9 | 414 | 83 | 75 (83) | 60 s | 365 of 366 | 52 | 31 to 39 (0) | passed |
| 681fb57 | 142 | 83 | 73 (86) | 75 s | 2,254 of 2,257 | 48 | 34 to 48 (0) | passed, with one undecided failure of a read |
| 4e08b48 | 323 | 83 | 60 (85) | 72 s | 2,066 of 2,071 | 40 | 35 to 45 (0) | passed, at 6,471 of 10,000 writes/s |

**Seed 414 passed without a fix for its earlier failure, whose cause is in the suite.** The fault `stop_at_landing_after_early_steps` waits for up to three `optimistic` tries, and submits no proposal that makes one.
In this run the proposals 297, 308 and 334 landed as `optimistic` during that fault, which took 59 s. No other from 309 to 375 did. The seed fixes the proposals, and in the failed run the wait covered about those from 325 to 364.
So it probably saw one such proposal, while its author completed 40 in 190 s. The suite still has this defect. It can fail a correct system, and cannot hide a violation. The fault should submit its own proposals, as those of the outbox do.

**Seed 142 ran with the fix, but does not show that the fix is why it passed.** The failed run shared its cores with the whole test suite and with another run. Its slowest proposal was a swap of 144 s, across two failovers and two kills of the primary.

**In seed 323 no landing hung.** One large probe was refused as `unsupported`, 0.2 s after the start of `full_disk_primary`. The full disk is the likely cause, but the refusal's message was not kept.
