# From `land` to the verdict

## Problem

With one submitter on an 8-core machine at 6,000 writes/s, a small proposal took 44 ms at the median and
its SQL alone 3.4 ms. With eight submitters it took 742 ms: fences lasted 17 ms, a fifth of them met
their deadline, and each of those cost a session and a tenth of a second or more of the fences' budget.

The method was PostgreSQL's statement log for pgland's logins, read as a timeline for single landings.

## The roofline

A bare transaction is its statements and one synchronous commit. A landing needs that commit too, and
cannot avoid five more messages to the primary: the request, the claim, two for the fence, and the
confirmation's record. The caller's read and two HTTP messages come on top. With a round trip of 0.3 ms
the floor is the bare time plus about 3 ms. The target of twice the bare time is therefore possible only
where a commit takes 3 ms or more and each message costs nothing but its round trip. On the test machines a
message costs about 1 ms, most of it waking a process whose CPU caches are cold.

## Inside the fence

Server time in ms for a proposal with two statements, a check and an effect, on an idle database.
The proposal's own statements take 0.7.

| Item | Before | After | Change |
| --- | --- | --- | --- |
| Verdict and outbox | 1.13 | 0.74 | The lease check moved before the fence. Attempts are a column of the verdict. |
| One query on `pgland_new` | 0.79 | 0.35 | Static SQL when the change is small |
| Proof that no check wrote | 0.24 | 0 | A statistics counter, read with the step's clock |
| Deadline, audit | 0.47 | 0.27 | Fewer queries. The protected tables are listed once per session. |
| Row locks | 0.95 | 0.79 | Generic plans |

I expected generic plans to gain much more. The time follows the number of distinct queries, about
50 µs each, and not their planning.

Capturing a row took 14.6 µs in a loop of 20,000 updates, of which the update took 1.0 and an empty trigger
2.0. The index was 4 and the two row images 3. A variant without the identity column and with a narrower
index took 10.0. The identity column went, because its `nextval` also changed the result of a
proposal's `lastval()`.

## Around the fence

| Change | What it removed from the timeline |
| --- | --- |
| The seal waits for the feed only if a conflict could lead to another rehearsal | A WAL flush and its decoding, 2 to 10 ms. It costs one round trip for the schema version: without that, a test caught a schema change that led to no new rehearsal. |
| A fast proposal's seal is stored with its verdict | One round trip |
| The watchdog starts beside `BEGIN` | One round trip |
| The confirmation lists its records in the marker's own round trip | One round trip |
| A fence on quiet rows has no dry run | A second execution, 6 to 17 ms, whenever a cold branch had timed the steps above 10 ms |
| One timeout covers all lock waits | Sessions that ended at the deadline after their waits had added up. Those attempts had also been taken for slow SQL, and moved to `optimistic`. |
| A slow attempt waits for a lagging feed before `BEGIN` | Transactions of 5 to 19 s, with every overlapping proposal queued behind them |
| The feed's marker is written by a session that waits in the database for the gate to close | One of an `optimistic` fence's two round trips. At 5 ms, half of those fences had failed. |
| Fast landings pass a slow attempt that has not failed | Waits of the length of a medium landing |

These were not timed one by one from end to end. docs/design/benchmarks.md compares all of them with the baseline.

## Not built

- **One round trip for the fence.** The drift limit, the overwrite rule and the validation of effects would
  have to exist in SQL as well as in Go.
- **Several landings in one closing of the gate.** It saves one commit latency for each, but makes each
  pause longer, and the gate would need a holder other than the landing.
- **A gate that waits for commit records, not for their replication.** The feed could prove that the
  commits which are still invisible do not matter. That would make the fence independent of the standbys'
  distance, but `direct` would then depend on the footprint analysis.

## The deadline: 30 ms

On five separate machines where customers' commits took 13 ms, closing the gate alone used most of a
15 ms lock timeout. 143 attempts failed for 96 that committed, and each failure stalled customers for
nothing. Failures also made things worse: a dry run's lock waits counted as the time of its SQL, which
moved small proposals to `optimistic`, and three failures of any kind moved medium ones to `shadow`.
Both have longer fences. Neither happens now.

I first moved the deadline from 25 ms and the watchdog from 30 ms to 35 ms. A fault run on a busy 8-core
machine then proved a wait of 44.5 ms, and could not exclude 52.6: ending a backend and waking a row's
queue can take 10 ms or more. Both are now 30 ms, so the latest timer is where it was.

## A larger allowance for bursts

Fifty overlapping proposals spend most of their time waiting for the fences' budget, so I doubled the time
that may run ahead of it, from 200 to 400 ms. `run burst --rate 60000 --seed 5151`, alternately on 32 cores:

| The host's wait for CPU, s: old, new | 200 ms, s for each burst | 400 ms |
| --- | --- | --- |
| 90, 47 | 36.0, then stopped at 45 s; customers were overloaded without proposals | 9.1, 9.0, 7.9 |
| 44, 2 | 10.1, 6.7, 6.9 | 7.7, 5.9, 5.2 |
| 2, 7 | 7.7, 6.3, 5.3 | 9.3, 6.8, 5.4 |

The machine's noise explains more than the setting does, so it stays at 200 ms. The five complete runs had
no violation. 20 to 47 attempts in each timed out on their locks, and each of those is charged like a landing.

## A fence in the kernel

With 16 GB of data in a 4 GB memory cgroup, the checker reported ten waits of 0.18 to 3.0 s on a landing.
Its backend was evicting a dirty page or reading one, while the kernel throttled writes. Customers were
stalled on the same disk for seconds. Neither timer acts before a system call returns, and nothing in
stock PostgreSQL can release another backend's locks. A dry run before the fence was meant to make such
a call unlikely inside it, although a table can still need a new page. The fifth promise therefore
assumes that the primary's disk answers.

The dry run did not help: the next run had 32 such waits. Landings now also pause while two customers'
statements are seen stalled in a write. No run with a stalling disk has included that pause yet, so its effect
is unknown.

## Polling busy rows

Most failed attempts were lock timeouts on busy rows, and they came just when customers had a backlog: after a
failover, or at the machine's limit. I had taken that for the cost of a long queue. But a row has no queue
that survives an update: every waiter follows the new version and races for it, so the landing wins one
handover in as many as there are waiters. A loop of `SKIP LOCKED` sees the row free when the holder leaves
the process array, before any waiter has been woken.

64 pgbench clients made Zipf transfers that held their rows for 2 ms. Of 60 tries, these got their locks in 25 ms:

| Load | Rows | Waiting | Polling |
| --- | --- | --- | --- |
| 70% of the limit | The busiest three, in the customers' order | 60 | 60 |
| Saturated | The busiest | 8 | 60 |
| Saturated | Three, in the customers' order | 11 | 60 |
| Saturated | Three, in the opposite order | 5 | 57 |

It costs 0.2 ms a call, and a core while it lasts. The first version polled one row after another. On separate
machines whose commits took 10 ms, that gained little, because three holders in turn take longer than the fence
may wait. `run burst --existing`, alternately, with a primary of 8 cores near its limit:

| Version | Writes/s | Failed attempts for 141 landings: old, new | Slowest burst in s: old, new |
| --- | --- | --- | --- |
| One row after another | 22,000 | 135, 112 | 19, 25 |
| | | 277, 136 | 32, 21 |
| | | 209, 142 | 33, 23 |
| All rows of a table at once | 20,000 | 280, 46 | 44, 13 |
| | | 244, 108 | 36, 19 |

The old version is 09cae31. The new ones also have the even spacing and the shorter deadline below. A third pair
of the last version is left out: I ran busy loops on its primary by mistake. Polling all rows at once takes them
in any order. A deadlock then costs the whole polling time, but it needs a customer who holds one of the rows and wants another.

I also found that `$1[n]` on a text array takes time in proportion to `n`. With `unnest`, 2,000 keys went from 22 to 11 ms.

## Sessions that were lost in a circle

The run that I had disturbed did not recover after the busy loops had ended: 766 attempts lost their session for 141
landings, and the bursts took 45 to 173 s. A new session's dry run is slow, and holds the busy rows while it loads its
caches. The watchdog terminated it, and the next attempt opened another new session. The shorter deadline had made that likely.

The watchdog now first cancels a dry run, which may catch the error because it never commits. The wait for busy rows keeps
its own timeout under a relaxed deadline too. On an overloaded primary, one run each: before, 35 of 94 landings in 70 s with 305
timeouts; after, all 94 in 60 s with 88. Afterwards I also stopped a retry from repeating a recent dry run, and did not measure that alone.

## The queue

| Symptom | Cause | Change |
| --- | --- | --- |
| After a failover, a one-row proposal waited up to 12 s | Older proposals on its table held their admission while they waited for the budget, and kept their turn for three attempts. Fences of 200 to 800 ms, for which nobody had waited, were charged in full. | Quiet landings pass. A retry goes to the back. A fence is charged at most 35 ms. |
| One scan of 15 s held up every landing | Its footprint wrote "any account", and whatever waited for it held up others in turn. | Whole tables are not reserved on a first attempt, and fast attempts pass. |
| Fences came in groups | Up to eight attempts saw the budget free at once, and a burst's allowance was spent at half of the time. At 70% load, customers need more than twice a fence's length to catch up. | One attempt starts at a time, and a burst uses at most 20% of the time. I did not measure this alone. |

## Bursts at the database's limit

At 60,000 writes/s the 32-core machine has two states. In one it keeps up. In the other all 128 connections queue on a
few rows, every update wakes every waiter, and it manages 30,000 to 45,000. It enters the second by itself in some runs, and a
burst of fences pushed it there in others. Some customers then lost the race for a row until the load's own 10 s timeout, which the
checker reports under P5. No wait on a landing's lock passed 43 ms. `run burst`, with the checker:

| Commit | Seed | Writes/s before the proposals, and during them | Bursts, s | Customers' timeouts |
| --- | --- | --- | --- | --- |
| dcee5ff | 90502 | 38,700, 31,600 | Over 60 | 7 |
| dcee5ff | 90506 | 60,100, 41,300 | 7, 15, over 38 | 3 |
| 879bfaf | 90516 | 59,900, 59,300 | 5.8, 6.6, 3.9 | 0 |
| 879bfaf | 90517 | 59,900, 53,000 | 11, 7.9, over 26 | 1 |
| 4fb4052 | 90519 | 51,200, 37,800 | 52, over 18 | 0 |
| 4fb4052 | 90520 | 45,800, 35,100 | Over 70 | 0 |

The first two ran on an overloaded host, and the last two beside test suites. 09cae31 collapsed too, in one unchecked run.

A fixed share of time is too much for a database without spare capacity. So a fence that follows another now waits, for up
to a second, until the number of sessions that wait for rows is back to its usual level. Three unchecked runs of 32 s in turn, on a busy machine:

| Version | Writes/s before and during | Landed | Lock timeouts |
| --- | --- | --- | --- |
| With the wait | 53,400, 55,200 | 81 | 10 |
| Without | 49,200, 36,500 | 29 | 179 |
| With the wait | 58,800, 58,700 | 85 | 17 |

It does not help a database that has collapsed by itself, as in the last two rows of the first table, because the long queues
are then the usual ones. At 42,000 writes/s, bursts took 4.2 to 5.0 s with it, and 2.6 to 6.2 s in three runs without.
A fourth run without it, beside test suites, took 14 to 20 s.

## A primary without CPU time

With 8 busy loops on a 4-core primary, the landing and its watchdog were runnable but not running for 28 to 55 ms
at a time. Customers waited up to 58 ms, with a deadline of 30 ms and also with one of 20.

The first idea for a probe was the lateness of a short sleep. The kernel prefers a process that has slept, so on
oversubscribed cores that showed under 8 ms, while a process that computed for 6 ms was interrupted for 20 to 65.
The probe therefore computes for 5 ms. On an 8-core primary under load, 120 samples each:

| Busy loops | 0 | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- | --- |
| Median, ms | 1 | 3 | 4 | 6 | 11 |
| 97th percentile | 5 | 12 | 14 | 24 | 42 |

A shorter deadline covers moderate delays. Beyond 20 ms, landings that would block customers wait. The probe needs two
long samples, so it misses the first second or more of a shortage. A local cluster turns the wait off, because
a compiler beside it would stop all landings.

## Eight cold sessions at once

One fault run proved a wait of 61 to 79 ms, seconds after a failover, on eight cores that ran the whole
cluster. Eight landings had started in the same instant, each logging in twice and loading its caches, and
their fences got no CPU. The pool now opens one session in 60 ms, and the others take one that becomes idle.

## A clock that is set back

A step of -120 s on the primary stopped the watchdog, and customers waited 10 s, until their own timeout.
I had counted polls so as not to depend on the clock, but a poll is a `lock_timeout`, and PostgreSQL checks
each timer against the wall clock when it fires. SQL has no monotonic sleep. The server now compares the
primary's clock with its own monotonic one. A step while the server is also paused is not covered.
