# What pgland costs while nothing lands

## Problem

The gate's triggers and the change feed run whether or not anything lands. The targets are 5% of the primary's CPU time, and 90% of a hot row's capacity.
Unless a section says otherwise, the figures are from 4 cores of a busy virtual machine with PostgreSQL 18.6, and **not from 60,000 writes/s.**

## A hot row

Instructions are from callgrind, for one prepared `UPDATE` in its own transaction, which takes 81,000 without pgland. Capacity is the rate of four saturating pgbench clients on one
row, over that of plain PostgreSQL (about 29,000/s): the median of nine alternating rounds of 1 s, with `fsync=off` and no standby. Single rounds varied by a third.
That is the worst case, because nothing else holds the row.

| Variant | Added instructions | Of those, under the row's lock | Capacity |
| --- | ---: | ---: | ---: |
| Before [the barrier](commit-barrier.md) | 82,000 | 41,000 | 64% |
| With the barrier | 87,000 | 46,000 | 61% |
| **Also a shorter test in `pass_gate` (the default)** | 85,000 | 44,000 | not measured |
| Roofline of an armed gate: `pass_gate` only takes its lock, which is not correct | 71,000 | 29,000 | 69% |
| **Disarmed: a prototype of `idle_timeout`** | 29,000 | 13,000 | 87% |
| All triggers disabled | not measured | | 104% |
| Through a partitioned table, with the barrier | not measured | | 53% |
| **The same with `pgland_update` on that table, and the shorter test (the default)** | not measured | | 68% |

**An armed gate cannot reach 90%.** Under the row's lock it needs one PL/pgSQL call for the row trigger's condition and one at the commit, and each takes
13,000 instructions before it does anything. Removing the first needs a catalog write in every landing to enable capture, which invalidates all customers' plans.

## First design: arming for open proposals

`pgland-bench run idle-overhead --rate 4000 --size 50MB --quiet 4s`, three alternating runs of three rounds each. The cells are medians and ranges.

| | Always on | With `idle_timeout` |
| --- | --- | --- |
| Added CPU time of customers' backends, over about 200 µs a write | 11% (1 to 40) | −1% (−8 to 25) |
| The column `decoding`, µs a write | 50 (46 to 53) | 12 (9 to 13) |
| pgland's own sessions, µs a write | 55 (52 to 61) | 46 (36 to 49) |
| The benchmark's figure: backends and sessions, for each run | 31, 44, 41% | 23, 20, 21% |

The first line is noisy. By the instructions, a third of the triggers' cost remains. **The benchmark's target is missed at this rate,** because pgland's sessions poll, and take about 0.2 cores. On an idle cluster the session watchdog took 8% of a core, and the node agent 3%.

It was off by default. Every rehearsal waited for every write transaction that began unarmed, and with 3,000 proposals a day one is always open, so it never applied.

## Each cost alone

Three databases of one cluster ran the reference mix at the same time, at 4,000 writes/s each, so they shared the machine's noise. The hot row is measured as above, in seven rounds.

| | Armed | Disarmed | Floor of any enabled row trigger | Target |
| --- | --- | --- | --- | --- |
| Added CPU time of customers' backends, over 109 to 123 µs a write, six intervals | 24% (23 to 25) | **7%** (7 to 13) | [3 to 4%](commit-gate.md#cutting-the-cost) | 5%, **missed** |
| A hot row's capacity | 59% (48 to 65) | **85%** (65 to 115) | | 90%, **missed** |

With a synchronous standby the row reached 1,000 to 2,800 writes/s in all three databases, and the noise hid any difference.

The other costs are in percent of one core, at 12,000 writes/s, beside 130 to 160 for the customers' backends. The feed's variants alternated in one process, for four rounds.

| Change | Process | Before | After |
| --- | --- | --- | --- |
| The feed checks for unflushed WAL every 100 ms instead of 3 ms, unless a `Sync` came in the last 2 s | The feed's backends | 23.7 to 26.1 | 21.6 to 22.4 |
| | The server | 18.4 to 21.7 | 12.7 to 13.4 |
| It then also pauses for 40 ms instead of 10 ms, where it is paced | The feed's backends | 21.6 to 22.4 | 17.7 to 18.7 |
| | The server | 12.7 to 13.4 | 8.2 to 9.8 |
| The session watchdog polls every 24 ms instead of 6 ms while all sessions are idle | Its backend | 8.1 to 9.3 | 2.6 |

The node agent's backend takes 2.5, the server's other queries 4.6, and the branch host's WAL sender 7. The first two do not grow with the write rate.
`pgland-bench run idle-overhead --rate 12000 --hot-row-rate 500 --size 50MB --quiet 5s` now reports 15.6 and 17.2%, of which pgland's sessions are half. Decoding adds 17 µs to 135.

## Second design: arming for each landing

The gate is armed only while a landing closes it, and for a second afterwards. The difficulty is a transaction that wrote before the arming, and so can commit at any time.

| Option | Result |
| --- | --- |
| Wait for all of them | One idle session with a write to an unrelated table stops every landing that needs the gate. It is the fallback. |
| **Treat them like prepared transactions behind [the barrier](commit-barrier.md)** | Chosen. Their locks name their tables, and a lock on a further table makes them reload the trigger's function. It adds no analysis. |
| A transaction takes a ticket once it is 50 ms old, and is then not awaited | Wrong. A rollback to a savepoint removes that ticket, and keeps the earlier writes. |
| Arm each table separately | Not built. It needs a catalog write for each table. The tables that cost the most are those that most landings use. |
| Decode only the tables of open proposals | Not built. A footprint is known only after its branch point, and the busy tables are in some footprint all day. |

Two users of the gate were not obvious. The feed's start waits for commits that are not yet visible, which it had recognized by their lock on the gate. An unarmed writer now counts as committing
until it ends, or is seen in a wait that no commit has. One that only computes for over a second therefore delays `optimistic` landings after a start of the feed, and the reuse of a rehearsal's scans.
And `REFRESH MATERIALIZED VIEW` failed if the gate was armed while it ran and its function then wrote, so such commands take their ticket in every state.

A fault run with `disarm_min_rate = 0` and `disarm_timeout = "1ms"` had 34 kills, failovers and lost slots at 1,000 writes/s. All 87 valid proposals landed, and the checker found no violation in 283 landings.

### On 32 cores

`pgland-bench scorecard --parts single,hot-row,burst --rate 56600`, with three nodes on one saturated virtual disk. **Disarming did not prevent the collapse.**

| | Always armed | Armed for each landing |
| --- | --- | --- |
| Without proposals: writes/s, and p99.9 in ms | 56,283 and 234; 45,444 and 1,032 | 56,118 and 140; 50,752 and 907; 56,498 and 51 |
| Cores of customers' backends (8.2 without pgland) | 12.3, 11.8 | 12.2, 11.3, 10.3 |
| Runs that fell to about 30,000 writes/s | 2 of 2 | 2 of 3 |

My guess that the triggers cause it was wrong for that machine. Cores were idle. Slow commits started queues on the busiest accounts, and the added CPU time was in version chains and multixacts.

## Passing unrelated writers with the gate

Only the barrier passed an unrelated unarmed writer at first, and only after 50 ms. Dynamic SQL, large writes, `LOCK` and reads that keep changing waited for any batch job.

The barrier needs a complete footprint because it validates rows. To exclude whole tables, observation suffices: the transaction's own locks, and its scan counters, which survive the rollback of a
subtransaction. The audit already relies on both for tables that are not enrolled. The gate now closes beside unarmed writers, and the fence compares their tables with those. That takes two more
readings of the lock table inside the fence, so an attempt still waits 5 ms for all writers first. Three test cases fail without the comparison.

A writer of one of the landing's own tables remains a wait, whichever rows it has. It runs no further code of ours before its commit, and nothing else can stop that commit. The reference load's one-second
transaction is such a writer, and is open a tenth of the time. I rejected arming at the submission: it would shorten that wait by one small rehearsal, and arm the gate for every keyed proposal.

## Advancing the slot

I had rejected advancing the slot because it reads all WAL, and had not measured it. For 41 MB of pgbench's WAL, in two runs:

| | CPU time, ms |
| --- | --- |
| Decoding, without a socket | 386, 367 |
| Decoding with an empty publication | 158, 243 |
| `pg_replication_slot_advance` | 60, 56 |

Each advance starts at the slot's restart point, so it reads the WAL about twice, provided that such a point is logged every second instead of every 15 s. An open write transaction holds that point
back, and would make the cost quadratic, so the feed resumes once one is 5 s old.

`pgland-bench run idle-overhead --rate 12000 --hot-row-rate 500 --size 50MB --quiet 5s --server-toml "scheduler.idle_timeout='1s'"` alternated with `'0s'`, for two runs of three rounds each:

| µs a write, beside about 135 for plain PostgreSQL | Streaming | Advancing |
| --- | --- | --- |
| WAL senders with a database | 18.4 to 19.7 | 4.7 to 5.5 |
| pgland's other sessions, which include the advance | 9.5 to 11.6 | 13.0 to 16.1 |
| Both | 28.1 to 31.0 | 18.1 to 20.8 |

The feed's 13 µs fell to about 3. **The benchmark's own figure rose**, from 12 and 13% to 21 and 26%, because it omits the first row, and because the customers' backends varied from 131 to 166 µs
at a load average of 120. The 5% are missed either way: the disarmed triggers alone take 7%.

## Decisions

- **Disarming is the default, above 2,000 write transactions a second.** Below that rate the gate takes under a tenth of a core, and landings should not wait for open transactions to save it.
- **A landing waits for an unarmed writer of its tables, and is not refused.** Its delay is the price: up to a second beside the reference load's slow transaction, and a batch job's remaining time. `disarm_timeout = "0s"` avoids it.
- **Arming replaces one function,** whose result is a constant in the plan of `register_write`. Disabling the triggers would save the remaining 7%, but needs a catalog write for each table in every landing, and a dump would keep it.
- **The fence verifies the state,** so the leader's view of it can be outdated.
- **The feed stops after ten idle minutes, and keeps its slot.** Dropping the slot saved 3 µs more, but could not be the default, because a new one waits for every open write transaction.
- **The node agent still polls every 4 ms.** A longer interval would save a fiftieth of a core, and delay the priority of the first fence.
