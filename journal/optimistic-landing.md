# Choosing what runs inside the fence

## Problem

The fence makes any SQL correct, but lasts at most 25 ms. A step that runs before it must be validated,
and can never validate if it reads a row that changes 5,000 times a second. The number that matters is
the share of valid proposals that land, so each wrong placement is a miss.

All figures are single runs of `pgland-bench run mixed` on a shared 32-core machine at a load average of
40 to 100, so only the counts mean anything.

## First version: trust the rehearsal's durations

Steps were timed on the branch. Up to 10 ms in total meant `direct`. Otherwise the fast queries and the
last fast statements went into the fence, and the rest before it. At 10,000 writes/s, 358 of 369 valid
proposals landed. The 11 misses had three causes.

| Misses | Cause | Change | Misses of that kind after it |
| --- | --- | --- | --- |
| 4 | A 3 ms proposal on the hot row measured up to 25 ms on a cold, busy branch, even in a second execution. It then conflicted 250 times and was never timed again. | A dry run on the primary times anything that might fit, estimates only ever fall, and a conflict raises the fence's budget. | 0 |
| 6 | The check `balance < -credit_limit` over a busy table. No row matched, but a filter cannot compare two columns, so every update conflicted. | Repair by key. | 0 |
| 1 | Thousands of cold rows, then one hot balance. A slow check on `pgland_new` had to follow the whole change, which kept the hot statement out of the fence. | Run such a query twice, on the early rows and on the fence's rows. | 0 |

The three changes went in together; each kind of proposal is affected by only one of them.

## Repair by key instead of a better filter

Teaching filters arithmetic would fix that one check and no other. Evaluating the check's own SQL for
the changed keys is exact for any predicate, and needs no old values. Two details decide correctness:

- A commit is in the feed before it is visible, while it waits for a standby. A key evaluated in that
  interval would pass on its old value. So keys leave the log only once a snapshot shows their
  transaction. Inside the fence, all are visible.
- The scan precedes the fenced statements, which may be what corrects the failing rows. So failing keys
  are kept and judged again in the fence, and an error in the scan does not refuse the proposal until
  attempts without the rewrite have failed too.

Sums need each key's old contribution, which the feed lacks. The scan's snapshot is kept
and asked. Floating-point sums are excluded, because subtraction does not undo addition.

## Wrong guesses

- **`read_rows` needed no row estimate.** With the default of 1,000, `pgland_new.accounts JOIN customers`
  became a hash join over all customers, took over 20 ms, and 5 of 6 such proposals starved. A PL/pgSQL
  function cannot give an estimate, but the planner evaluates a stable function in `LIMIT`. With
  `LIMIT pgland.count_row_writes(...)` all land.
- **Oldest first is always fair.** A few old proposals that always failed kept a ticket at the head of
  the queue, and younger overlapping ones waited two minutes. Seniority now lasts three attempts.
- **A single conflict is no evidence of a rate.** It made small proposals rehearse again, about 1 s each,
  where a landing takes 20 ms: 14 of 400, and 8 of the 10 slowest. One conflict in the rehearsal's age is
  now the least rate assumed.
- **The watchdog only needs to watch waiters.** A dry run that waited for a customer's open transaction,
  with nobody waiting for it, held its transaction ID and its slot for two minutes. The watchdog now also
  limits the landing's own waits.
- **A cycle in `pg_blocking_pids` is a deadlock.** The calls are not one snapshot. A customer that
  commits and queues again at the gate looks like a cycle, and 4 of 400 proposals lost an attempt to that.
  The landing must now have been in one wait for two polls.

## What an independent review found

A model that had not written the code read it and reproduced each of these with a test. They are now in
`internal/engine/landing/constructs_test.go`.

| Defect | Cause | Fix |
| --- | --- | --- |
| A check passed wrongly, and the proposal landed | A slow check ran before a fenced statement that filled a temporary table or changed a setting. Footprints know only permanent tables. | A proposal that may use session state keeps its order. |
| Overwrites were missed across partitions and inheritance | A moved row is captured as a delete and an insert, and a child's name is not its parent's. | Both are matched. |
| False `effect_conflict` and `overwrite` | A row written twice; a constant over the proposal's own insert. | Keys are compared before the queries; own inserts are skipped. |
| Starvation with deferred foreign keys | All early rows were checked inside the fence. | They are checked early, and deferred again. |
| Starvation of a check whose join is not on the key | The repair failed on every write, though plain validation passes. | Fall back on plain validation. |
| `citext` and `ltree` keys | `=` was looked up in `pg_catalog` only. | The type's own operator. |
| `setval` in a stored function survived a refusal | Only the file's text was checked. | The footprint analysis refuses it. |

## Checks with joins and GROUP BY

In a trial on two public schemas, a one-row change with a check on a grouping view was refused after two
minutes, and four other grouped checks landed only in a gap of the traffic. Reconciliations have this shape.

| Option | Outcome |
| --- | --- |
| Take each row's old group from the feed | The feed has old values only for key columns, and a join makes the group depend on other rows. |
| Keep the scan's snapshot only, and remember groups as rows move | Wrong. A row can pass through a group between two looks, and be counted there by an evaluation in between. |
| Export snapshots to a second session | Exact, but each import needs a new transaction, which the watchdog does not cover, and that session cannot see the landing's own writes. |
| **A chain of cursors in the landing's own session** | Chosen. A cursor keeps its snapshot, and a STABLE function in it runs any query under that snapshot later. |

A view of sales by store still failed: each sale updates its store's row, which made half of all joined
rows count as changed. The feed cannot say which columns changed, but the two snapshots can.

The cursors also replaced the second session of the repair of sums. The property test compares the verdict
with the plain check for 12 shapes, with writes before the scan, after it and before the fence. Leaving out
the older snapshot's rows fails five of the shapes.
