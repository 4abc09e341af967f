# What pgland costs while no proposal is open

## Problem

The gate's triggers and the change feed run whether or not anything lands. The targets are 5% of the primary's CPU time, and 90% of a hot row's capacity.
Every figure here is from 4 cores of a busy virtual machine with PostgreSQL 18.6. **None is from 60,000 writes/s.**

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

## Arming on demand

`pgland-bench run idle-overhead --rate 4000 --size 50MB --quiet 4s`, three alternating runs of three rounds each. The cells are medians and ranges.

| | Always on | With `idle_timeout` |
| --- | --- | --- |
| Added CPU time of customers' backends, over about 200 µs a write | 11% (1 to 40) | −1% (−8 to 25) |
| The column `decoding`, µs a write | 50 (46 to 53) | 12 (9 to 13) |
| pgland's own sessions, µs a write | 55 (52 to 61) | 46 (36 to 49) |
| The benchmark's figure: backends and sessions, for each run | 31, 44, 41% | 23, 20, 21% |

The first line is noisy. By the instructions, a third of the triggers' cost remains. **The benchmark's target is missed at this rate,** because pgland's sessions poll, and take about 0.2 cores. On an idle cluster the session watchdog took 8% of a core, and the node agent 3%.

## Decisions

- **It is off by default.** The first proposal waits for every write transaction that began unarmed, also on unrelated tables. With 3,000 proposals a day, or one that waits for its review, pgland is never idle.
- **Arming replaces one function,** whose result is a constant in the plan of `register_write`. Disabling the triggers would save the last third, but needs a catalog write for each table, and a dump would keep it.
- **The slot is dropped, not advanced.** Advancing reads all WAL, and needs its own limit on retained WAL. A new slot waits for open write transactions, as arming does anyway. Advancing was not measured.
- **Rehearsals wait, not landings.** The feed then covers every branch point, and no fence needs a further check.
