# Row images

## Problem

Capturing a written row cost about 14 µs, more than the update itself, and all of it under the row's lock. A check that joined `pgland_old` with `pgland_new` took 30 s for 30,000 rows.

## Capture

One `UPDATE` of 5,000 rows of five columns, PostgreSQL 18.6, the least of 15 alternating runs on a shared 32-core machine. The update alone takes 0.86 µs a row.

| Trigger | Added µs a row |
| --- | --- |
| Row trigger, as released | 9.0 |
| With its `WHEN` condition folded once for each statement | 8.4 |
| And without its three `SET` clauses | 7.7 |
| And without the index | 6.7 |
| And with one composite column instead of nine | 4.3 |
| Lower bound: format both records, and store nothing | 2.4 |
| Statement trigger with transition tables, one stored row for each write | 2.0 |
| Statement trigger, stored as arrays | 1.7 |

I expected the `SET` clauses to dominate. Most of the time goes into starting the executor for each `INSERT`, so no row trigger comes near the target.

| Option | Why not |
| --- | --- |
| Add `RETURNING old, new` | PostgreSQL 17 has no `old`. It also needs `SELECT`, applies `SELECT` policies, and changes the author's SQL. |
| Buffer rows in a setting or a cursor, and insert them in batches | The proposal's own code could read or empty the buffer. Not built. |
| A permanent statement trigger | PostgreSQL fills transition tables before it evaluates `WHEN`, so every customer would pay. |
| **A statement trigger that only the landing's transaction sees** | Chosen. |

The transaction updates the `pg_trigger` row of `pgland_write` before the statement, and restores it afterwards. Each switch takes about 0.5 ms, so a landing uses it only above 100 rows. A second landing on the same table skips the locked catalog row and keeps the row trigger. The commit invalidates other sessions' plans for the table once, as `ANALYZE` does.

Transition tables have no tuple IDs, and statement triggers do not fire in the order of the writes. Linking the versions of a row by value is ambiguous when a value returns to an earlier one. The statement trigger is therefore used only where no linking is needed: on a table that one statement writes directly, and nothing else does. Partitions, inheritance, writes by triggers and functions, and tables that several statements write keep the row trigger. A property test compares the two on random proposals.

`go test ./internal/engine/execution -run '^$' -bench Capture -benchtime 40x` also includes both switches, the counts, the audit and sending every row to the server. It ran at a load average of 40, so the medians are high. Each cell has the least and the median time in µs a row.

| PostgreSQL | Plain | `RETURNING` into a temporary table | Statement trigger | Row trigger |
| --- | --- | --- | --- | --- |
| 18.6 | 0.99, 1.42 | 1.68, 2.74 | 4.30, 7.30 | 13.7, 20.1 |
| 18.6 | 0.90, 1.36 | 1.75, 2.72 | 4.62, 6.90 | 13.1, 20.8 |
| 17.10 | 0.83, 1.39 | 1.52, 2.64 | 4.22, 6.79 | 12.8, 19.8 |

The added cost fell to less than a third, and is still four to five times that of `RETURNING`, which neither formats text nor sends it.

In a landing on a large table, the capture is the smaller part: about 5 µs a row. PostgreSQL's own update takes 10 µs if it is HOT, and about
20 µs otherwise. Three tries in one transaction took 13, 18 and 25 µs, because its pages cannot be pruned meanwhile. A set-based capture
would save 2.5 µs, and was not built.

## Joins

A function's result has no statistics, so the planner expected a join by key to return millions of rows. The `LIMIT 10` around a check then made a nested loop look cheapest, and a passing check ran it to the end.

A check is now planned for all its rows. That does nothing for a correlated subquery, so a joined image of over 100 rows is also copied into a temporary table with an index on its key, and analysed from 600 rows. I did not measure the two apart. With both, the whole rehearsal takes 0.6 s for 3,000 rows, 1.5 s for 30,000 and 6 s for 300,000, in single runs on the same busy machine.
