# The fence for predicates: a gate at commit

## Problem

Customers run READ COMMITTED, so nothing in PostgreSQL stops one from committing a row that a landing's
predicate should have seen. Row locks cover existing rows only. The mechanism must work during vacuum,
must not wait for a transaction that stays open for a second, and must not break any customer's statement.

## The three candidates under load

`go test ./internal/testing/bench -run '^$' -bench Fence -benchtime 100x`, three times in a row, so the mechanisms
alternate. Each cell has the three runs. The load is the reference mix at **10,000 writes/s**, a sixth
of the reference rate, on 40,000 accounts, with two standbys (quorum commit), `fsync=off` and
PostgreSQL 18.6. The 32-core machine was shared (load average 26 to 94), so the shares and counts are
reliable and the tail latencies are not: see the control.

Ten times a second, one statement fences `accounts` and `ledger` and credits one of the 100 busiest
accounts, with a 25 ms `statement_timeout` and a 2 ms `deadlock_timeout`. A run is 100 attempts. The
fence's duration is that of an acquired one as the client sees it, so it can exceed 25 ms. The vacuum
is throttled and repeats on `accounts`.

| Vacuum | Mechanism | Acquired, % | Lost to a deadlock, % | Fence p50, ms | Fence p99, ms | Customers' p99, ms | Vacuums finished |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none | Row lock only (control) | 100, 100, 100 | 0, 0, 0 | 0.6, 0.9, 2.6 | 2, 15, 32 | 3, 14, 45 |  |
| none | `LOCK TABLE` | 50, 52, 25 | 40, 38, 66 | 1.8, 4.0, 5.7 | 6, 25, 28 | 20, 34, 38 |  |
| none | Statement gate | 91, 90, 90 | 0, 0, 0 | 2.0, 3.2, 5.5 | 7, 44, 28 | 20, 68, 31 |  |
| none | **Commit gate** | 100, 100, 100 | 0, 0, 0 | 2.2, 3.9, 4.9 | 8, 21, 26 | 8, 35, 24 |  |
| manual | Row lock only (control) | 100, 100, 100 | 0, 0, 0 | 0.9, 0.9, 2.3 | 6, 6, 29 | 5, 8, 35 | 8, 8, 8 |
| manual | `LOCK TABLE` | 1, 0, 0 | 1, 1, 1 | 11.6, -, - | 12, -, - | 34, 31, 41 | 8, 8, 8 |
| manual | Statement gate | 90, 90, 89 | 0, 0, 0 | 1.9, 2.4, 4.2 | 7, 12, 11 | 20, 25, 28 | 8, 8, 8 |
| manual | **Commit gate** | 100, 100, 100 | 0, 0, 0 | 2.3, 4.4, 2.5 | 12, 24, 11 | 40, 20, 11 | 8, 8, 8 |
| automatic | Row lock only (control) | 100, 100, 100 | 0, 0, 0 | 0.9, 1.1, 1.3 | 12, 14, 7 | 6, 13, 10 | 4, 4, 4 |
| automatic | `LOCK TABLE` | 44, 28, 30 | 46, 62, 59 | 2.2, 3.2, 4.1 | 8, 15, 11 | 19, 54, 29 | 0, 0, 0 |
| automatic | Statement gate | 90, 89, 90 | 0, 0, 0 | 1.7, 5.4, 3.0 | 8, 24, 16 | 19, 30, 28 | 4, 5, 4 |
| automatic | **Commit gate** | 100, 100, 100 | 0, 0, 0 | 1.8, 5.0, 2.1 | 8, 22, 14 | 9, 23, 10 | 4, 4, 4 |

Every run sustained the rate and kept the dataset's invariants. No customer had a deadlock, or any error
but the load's own serialization failures: the fence's short `deadlock_timeout` makes it the victim.

- `LOCK TABLE` deadlocks with customers who write the two tables in the other order. It almost never
  gets past a manual vacuum, and it cancels every automatic one.
- The statement gate loses about 10%, which is the share of the time in which a one-second transaction is
  open. Overlapping long writers would starve it. The expected deadlocks with `FOR UPDATE` did not occur
  in 900 attempts: they need a customer to hold the very row that the fence writes.
- The commit gate acquired 900 of 900, and vacuum finished as often as with no fence.

## Cost per customer transaction: the first design

One pgbench client, prepared and pipelined, three single-row updates per transaction, `fsync=off`, no
standby, client and server pinned to one shared core, PostgreSQL 18.6, 12,000 transactions per run. Two
of four rounds were disturbed by other load (the baseline moved between 55 and 95 µs); these are the two
steady ones.

| Mechanism | µs per transaction | Added |
| --- | --- | --- |
| None | 94, 95 | |
| Row trigger with `WHEN (false)` | 99, 101 | 5 |
| Statement trigger that locks the gate | 108, 108 | 14 |
| Deferred trigger on the customer's table | 110, 111 | 16 |
| Deferred trigger on a ticket table, without deleting the ticket | 123, 123 | 29 |
| **Deferred trigger on a ticket table (chosen at first)** | 132, 133 | 38 |
| The same, with the "has a ticket" test inlined in `WHEN` | 143, 144 | 49 |

The guess that inlining the test would save a function call was wrong. PostgreSQL parses a trigger's
`WHEN` expression from its stored text for every statement, so the smallest expression wins.

## Why the dearest one

- The deferred trigger on the customer's table leaves a pending event on it. `ALTER TABLE` and
  `TRUNCATE` of that table then fail in the same transaction. An event trigger could flush the events
  before `ALTER TABLE`, but `TRUNCATE` checks for them before any trigger runs.
- Without the delete, the ticket table grows by about 50 GB a day at 20,000 transactions a second
  (28 bytes a row, computed) whenever no pgland server is there to empty it.
- One row per backend, updated in place, would clean itself. But an open transaction anywhere stops
  pruning, and every customer would then walk a growing version chain.

## Cutting the cost

Under the reference mix that design cost the customers' backends 30% more CPU time. The guess was
contention on the ticket table's last page. It was wrong at the rate that could be tried: at
25,000 writes/s on 64 connections, `BufferContent` was 2 to 3% of the wait samples with and without ticket
rows. The time is spread thinly. In `perf` (taken with the statement trigger below) the largest additions
are catalog cache and hash table lookups, each under 6% of the added time. PL/pgSQL validates and
initializes every expression again in each transaction, so the remedy is to run fewer of them.

Two measurements, both on PostgreSQL 18.6:

- *Instructions*: callgrind on a single-user backend, for one transfer (three prepared statements, four
  rows), which takes 470,000 without pgland.
- *CPU time*: one database for each variant in one cluster, all under the reference mix **at the same
  time** (3,000 writes/s each), so that the machine's noise is common to all. It is the customers'
  backends' time over that of a plain database: the median and range of nine 5.5 s intervals in three runs.

| Variant | Added instructions | Added CPU time, % |
| --- | --- | --- |
| Lower bound: row trigger with `WHEN (false)` | 29,000 | 3 (1 to 5) |
| Lower bound: `WHEN` calls an empty PL/pgSQL function | 44,000 | 4 (3 to 9) |
| The first design | 132,000 | 30 (26 to 32) |
| Alone: no `SECURITY DEFINER` on the per-row function | 132,000 | 31 (28 to 32) |
| Alone: a per-row function that calls a second one for the ticket | 133,000 | not measured |
| Alone: no `SET` clauses on `pass_gate` | 127,000 | not measured |
| Alone: one expression per row, with the runner and replica tests folded at planning | 120,000 | 26 (23 to 30) |
| Alone: delete the ticket only above a block number (without the cost of deleting it later) | 112,000 | 23 (21 to 27) |
| Alone: a deferred statement trigger, so no ticket row | 108,000 | 23 (19 to 28) |
| One expression, the block threshold, `LOCK TABLE ONLY` and `RETURN NEW` | 98,000 | 20 (17 to 25) |
| **One expression, the statement trigger, `LOCK TABLE ONLY` and `RETURN NEW` (chosen)** | 92,000 | 19 (16 to 24) |

`LOCK TABLE ONLY` and `RETURN NEW` together save 3,000 instructions.

`pgland-bench run idle-overhead --rate 10000 --size 50MB` also counts the primary's other processes, so
its percentages are lower. Both versions ran at the same time, for three rounds:

| Version | Enrolment, % | With pgland's idle sessions, median % |
| --- | --- | --- |
| The first design | 20, 25, 20 | 24.0 |
| Chosen | 10, 16, 11 | 14.9 |

**The target of 5% is missed.** The 92,000 instructions are 44,000 for calling any function from `WHEN`,
20,000 for the flag `pgland.has_ticket`, 12,000 for the statement that queues the event, and 15,000 for
the event and its lock. The first part alone takes nearly the whole target, and capture needs a row
trigger. Meeting the target probably takes a C extension with a pre-commit callback.

### A gate that is armed only on demand

Prototypes, measured as above on a quiet 8-core machine: nine databases at 1,500 writes/s each, nine intervals of 9 s. A
second plain database shows the noise.

| Variant | Added CPU time of the backends, % |
| --- | --- |
| No pgland (control) | -3 (-9 to 7) |
| As shipped | 15 (11 to 18) |
| `WHEN` on a statement trigger instead of the row trigger | 18 (8 to 20) |
| Disarmed: `WHEN` first tries a shared advisory lock, a built-in function, which the leader would hold exclusively to arm | 12 (4 to 16) |
| Disarmed: `register_write` folds a constant at planning, and replacing that function would arm | 4 (0 to 14) |
| Lower bound of any enabled row trigger: `WHEN (false)` | 4 (-2 to 12) |
| Disarmed: the triggers are disabled | -3 (-8 to 2) |

The advisory lock had the best protocol, because its grant proves that every unarmed writer has ended. But each node of a
`WHEN` expression is parsed for every statement, so it saves almost nothing. The last three are at or below the target,
within the noise. They were not built, for three reasons:

- Arming must wait for every write transaction that began before it. A nightly batch job would then block the first
  landing after a quiet period for hours, where it now blocks none. The share that lands matters more than idle CPU.
- With 3,000 proposals a day the gate would never be disarmed, so the figure would describe only an unused installation.
- Disabling needs a catalog write on every table at each change of state, and a branch would have to arm itself.

A built-in trigger function cannot replace `pass_gate`: none takes a lock that a landing could hold without writing a row.

### Why the statement trigger

`CREATE CONSTRAINT TRIGGER` accepts only `FOR EACH ROW`, but the executor defers any trigger whose
`pg_trigger` row says so. `pgland.defer_gate_trigger()` sets the two flags with a catalog write, and a
`DELETE ... WHERE false` then queues the event. That is undocumented behaviour, which the tests of
`internal/cluster/install` check on PostgreSQL 17 and 18. A dump loses the flags. The trigger then fires at the first
write, which is the statement gate above: safe, but slower to acquire. `pgland doctor` reports it, and
`pgland init`, which a restored database needs anyway, repairs it.

The block threshold needs no catalog write and costs customers about the same, so it is the fallback if
a later PostgreSQL objects. But it needs a cleaner and vacuum, and its table grows for as long as any old
snapshot exists. The first design's table reached 23 MB in 12 s at 25,000 writes/s. The chosen one's has no pages.

Rejected without measuring: a `WITH HOLD` cursor also runs at commit, but makes `PREPARE TRANSACTION`
fail; `NOTIFY` takes a lock at commit, but an exclusive one.

## One gate, not one per table

A gate per table would spare unrelated tables a pause of a few milliseconds. It would also need a
function call for each table in each transaction, and a lock order. The single gate has a property worth
more: with it closed, *any* SQL sees the state at its commit point, so the `direct` strategy's
correctness does not depend on the footprint analysis at all.

The gate is a table lock, not an advisory lock. Any role can take an advisory lock, and so could stall
every writer; and weak table locks use the per-backend fast path.

## Known weaknesses

- A prepared transaction holds the gate until it ends, and a logical replication worker holds it from its first
  write. That is safe, but landings that need the gate wait for it. So did a transaction that ran
  [`SET CONSTRAINTS ALL IMMEDIATE`](bugs/immediate-constraints-hold-gate.md).
- A security-restricted operation cannot queue a deferred event. For `CREATE` and `REFRESH MATERIALIZED VIEW`
  the event trigger takes the ticket beforehand, at no cost to other statements. A write from an index
  expression during `CREATE INDEX` or `ANALYZE`, which takes a function falsely declared `IMMUTABLE`, still fails.
