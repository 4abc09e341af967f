# The first fault runs: method, results and findings

[fault-audit-first.md](fault-audit-first.md) and [fault-audit.md](fault-audit.md) have the later runs.

## Method

`pgland-bench faults` ran on 8-core virtual machines (AMD EPYC), one run and one whole cluster
per machine, with PostgreSQL 18.6, the default 25 ms fence and the 50 ms limit. Unless a row says
otherwise, it had 20,000 accounts and 2,000 customer writes/s. That is far below the reference
load, because the database nodes, the branches and the checker share eight cores.

The runs on separate machines used `pgland-bench check` and eight machines: three with Patroni
3.0.2, etcd and PostgreSQL, two servers, two branch hosts, and one for the clients and receivers.
An outside tool cut power (dropping unsynced writes) on one node or on all database nodes at once,
partitioned the network in one or both directions, stepped clocks by up to 120 s, and filled the
primary's disk.

The checker and the suite were written by a model that wrote none of the code under test.

## Results

Every run that reached validation, except four short trials. The wait is the longest lower bound
on a customer's wait for a landing. No run below had a violation or left a proposal open.

| Commit | Seed | Cluster | Faults | Proposals | Valid ones landed | Wait | Resume limits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7871018 | 15 | plain | 95 | 1,929 | 1,657 of 1,660 | 31 ms | met |
| 7871018 | 16 | plain | 95 | 1,908 | 1,664 of 1,671 | 33 ms | met |
| 7871018 | 3 | plain, 10,000 writes/s | 44 | 1,016 | 872 of 873 | 37 ms | met |
| 7871018 | 6 | Patroni | 86 | 1,839 | 1,597 of 1,601 | 33 ms | **failover 5.7 s** |
| 4b1d9e4 | 13 | plain | 142 | 2,515 | 2,120 of 2,133 | 32 ms | **failover 6.4 s** |
| 4b1d9e4 | 14 | plain | 129 | 2,813 | 2,393 of 2,396 | 31 ms | met |
| f5c7eb6 | 7 | plain, 200,000 accounts, 4,000 writes/s | 86 | 961 | 818 of 825 | 33 ms | met |
| 6a76642 | 9 | Patroni | 223 | 5,016 | 4,308 of 4,315 | 29 ms | **server 9.8 s, failover 2.7 s** |
| ba0084e | 8 | plain | 258 | 5,013 | 4,317 of 4,331 | 28 ms | met |
| ba0084e | 3 | plain, 10,000 writes/s | 43 | 837 | 717 of 719 | 30 ms | met |
| 28c8d2d | 6 | Patroni | 86 | 2,089 | 1,811 of 1,818 | 30 ms | **failover 2.9 s** |
| 28c8d2d | 4 | Patroni, 5 nodes | 43 | 729 | 631 of 631 | 27 ms | met |
| 28c8d2d | 1 | Patroni, failovers only, 200 writes/s | 18 | 661 | 593 of 593 | 24 ms | met |
| 1de3577 | 1 | plain | 250 | 5,017 | 4,320 of 4,334 | 31 ms | met |

Apart from four refusals for contention at 1de3577, each refused valid proposal had `drift none`.

The runs in bold failed. The suite times one particular proposal, which queues behind the backlog
from the outage. In those five cases the first other landing came after about 0.7 to 2.7 s. The
backlog then drained at two to four landings a second in four of them. The limits were not
changed.

`TestProposalsUnderConflictingWrites` ran with seeds 1 to 3 and 700 proposals each: 1,537 landed,
and each equalled its re-execution.

### Separate machines

All five runs shared one database, which went through 48 timelines.

| Commit | Faults | Proposals | Result |
| --- | --- | --- | --- |
| early | 30 | not counted | No verdict: the log could not be decoded (Patroni's configuration, below) |
| early | 30 | 310 | **Passed.** Wait 31 ms. |
| 6a76642 | 39 | 1,154 | P1, P2, P4 and P5 held, and all 991 valid proposals landed. Wait 40 ms. Failed on stale probes (below). |
| 4b1d9e4 | 39 | not counted | No verdict: decoding failed with "could not map filenumber". Seven shadow jobs had started, and the slot that keeps their catalog rows probably did not survive a power loss. |
| 7871018, `shadow` off | 24 | not counted | No verdict: the replay differed from the primary in three tables. |

After the last run, `amcheck` found physical corruption: a row of `cards` without its index entry,
and on one node only a row of `ledger_0` without its entry. One card was missing. The first row
dated from the run before, and no table had been swapped. [standby-corruption.md](standby-corruption.md) has the cause.

## What the runs found in pgland

| Finding | Evidence | Outcome |
| --- | --- | --- |
| A proposal that reads the hot row was refused after 2 minutes | The same SQL took 2.6 to 24.7 ms on a cold branch. Above 10 ms it was planned as `optimistic`, and never measured again. | Steps are timed again on the primary. |
| A few proposals that kept failing stopped other landings for minutes | Seeds 4 and 6 under Patroni | Failing proposals no longer keep their priority. My first guess, that they held their slots, was wrong: a test of that passed. |
| A disk that was full for 2 s stopped rehearsals for 3 min 41 s | Seeds 3 and 7. The branch host discarded its copy, and then waited for a spread checkpoint on the primary. | It keeps the copy. Both seeds pass. |
| A server returned silently to a discarded timeline | See below | It now refuses. |
| One landing came 2.9 s after a failover | Seed 6. Others resumed after 1.3 s, and this one queued behind them. | The allowed burst of fences was doubled. |

## The one real violation was Patroni's

The fault `old_primary_running` pauses the primary's Patroni until a standby is promoted. When
that Patroni resumed, it acted on its old view and overwrote the new leader's key in etcd. The
other nodes were rewound. The checker reported two verdicts that had changed their transaction, and
one lost submission. I first blamed CPU starvation and a free leader lock. The takeover happened
again on an idle machine, whose logs showed that the lock was held.

No setting of pgland can keep commits that the HA manager rewinds, so this is now a stated
assumption. The suite keeps the old PostgreSQL writable, and then restarts its Patroni instead of
resuming it.

## What was wrong in the tests

- **Failover time.** It ran from the new primary's first synchronous commit. Under
  `synchronous_standby_names = '*'`, a diverged standby acknowledged one commit and was then
  rewound, so no commit succeeded for 4 s. The time now runs from the first commit after which
  commits keep flowing.
- **No failover candidate.** Patroni records the synchronous standby 2 s after PostgreSQL starts to
  wait for it. A primary lost in between is never replaced. The suite now waits for the record.
- **Failed rewinds.** Patroni 3.0.2 sometimes fails to rewind a former primary on PostgreSQL 18.
  The suite rebuilds such a node after 45 s.
- **Power loss emptied Patroni's configuration.** Its crash recovery then ran with
  `wal_level = replica`, and the log could not be decoded past that point, which failed the run.
  `ALTER SYSTEM` writes a synced file.
- **Stale probes.** After a reinstallation of pgland, readers found an earlier run's probe rows
  without verdicts: 19 false reports of P3. The checker now clears its list first.
- **Ports.** Some machines start their ephemeral range at 16384, inside the range from which the
  development cluster chose its ports.
- **Two busy cores cannot meet a 25 ms fence.** A one-row `UPDATE` missed it 34 times in a row. The
  process tests use 250 ms, which only a test build accepts.
- One run was void because I replaced the binary while it ran.

## Runs with migrations, series and a subscriber

These ran on 32 idle cores at e67b4ec5, with [the checker's fix](bugs/checker-forgot-copies.md). Without it, four of five short runs reported false violations.

| Seed | Patroni | Kinds of fault | Result |
| --- | --- | --- | --- |
| 9111, 9112 | No | 42 each, all 84 together | No violation, at about 1,800 of 2,000 writes/s |
| 9113 | Yes | 42 | No violation |
| 9114 | Yes | The other 42 | Not validated: a timeout of 760 s ended it after 28 faults. `stop_at_shadow_during_cleanup` and `kill_at_shadow_after_setup` each took 3 minutes, for an unknown cause. |

An independent model tester's history check ran three times at 40,000 row writes/s, each after a control without pgland. P1 to P4 held, and P5 failed each time. The cells are p99.9 in ms.

| Steal time | Control | Small proposals | Large proposals |
| --- | --- | --- | --- |
| 12% | 27 | 4,961 | 19,741 |
| 0.09% | 14 | 57 | 94 |
| 0.65% | 16 | 303 | 523 |

### Attempts to repeat the stalls of seed 9114

**Their cause is still unknown.** Every second kind, from the second on, gives that seed an order with the two stalled faults as the 11th and the 21st, which fits the lost run.
Three minutes is the suite's wait for a failpoint, which must be reached up to three times, and so by up to three large probes.
These runs had four cores of a machine with a load average of 140 to 330.

| Run | Result |
| --- | --- |
| That order with Patroni, 300 writes/s, one author, a fence of 250 ms and no limit on the scheduling delay | 30 faults without a stall or a violation. The two took 35 and 18 s. |
| Three kinds of `shadow` failpoint without Patroni, 800 writes/s, two authors and the default fence | Seven faults in 11 to 70 s each. It was then stopped. |
| That order with Patroni, 2,000 writes/s, two authors and the default fence | The fifth fault stalled. One attempt to swap took 90 s and the next 34 s, and that probe was refused. Most small proposals failed their fences too. |
| Five kinds with Patroni and no node agent, 1,000 writes/s and three authors | The second fault stalled: three attempts failed, and the probe waited for `max_scheduling_delay`. The third fault reached its timeout. |

Two earlier runs with the default fence were stopped within five faults, because they got too little CPU time. Both stalls above came with a lack of CPU time, which the lost run did not have.
By the code, a staged attempt has up to eight tries, each of which queues for the fences' budget behind all other attempts, and overlapping landings wait for the whole attempt. That fits the 90 s, but was not measured.
No rule was changed on this evidence. At a stall, the suite now logs the progress and the attempts of the last six large probes at once.

## Runs with the stricter rules for staging and inserts

These ran at c9b4d858, two at a time on 16 idle cores each, with `--faults 42 --proposals 1` and every second kind of fault. None had a violation of P1 to P5, or a stall.

| Seed | Patroni | Kinds | Seconds | Valid proposals that landed |
| --- | --- | --- | --- | --- |
| 9201 | No | Odd | 494 | 1,293 of 1,294 |
| 9201 | No | Even | 428 | 1,054 of 1,057 |
| 9202 | Yes | Odd | 486 | 1,186 of 1,187 |
| 9202 | Yes | Even | 511 | 1,239 of 1,239 |

The five others had `drift none`, and were refused with `drift`. The first run left one reader's failure undecided, and its log was not kept.

`TestDiskFaults` failed once at 01151e87, beside other tests at a load average of about 170. A customer waited 53 to 57 ms for a landing that spent 26 ms in uninterruptible I/O, which the known issues list. The test is unchanged.
