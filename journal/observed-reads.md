# Observing the reads of procedural code

## Problem

The footprint predicted reads from SQL text. Where a loop computes its keys, or `EXECUTE` computes a statement, the
prediction is a whole table, and any insert into that table conflicts. One unreachable `EXECUTE` in a trigger made the
delete of a single user conflict with every write of every table that it cascaded to.

## Options

| Option | Result |
| --- | --- |
| Follow more constructs in the text | Never covers computed SQL, and each rule is one more chance of a miss. |
| Replace the prediction by `auto_explain`'s plans | Too slow under row locks (below). The text must also still be walked for the overwrite rule, for statement order and for landings that leave the gate open, which need what *any* execution can do. |
| Trace the rehearsal, and trust it for an untraced landing | The landing's sequences, clock and random values can select other rows. |
| **Both. Predict always, trace where the prediction has no keys, and pass if either set is unchanged** | The package grows instead of shrinking. |

The intention was the second option. An insert of 2,400 rows whose trigger runs two statements for each, without pgland,
on a shared machine, three alternating runs:

| Settings | ms |
| --- | --- |
| None | 116, 142, 105 |
| `force_custom_plan` | 198, 155, 224 |
| `auto_explain` | 358, 201, 365 |
| Both, which a trace needs | 479, 497, 384 |

That statement locks a busy row first. Its chance of success falls exponentially with the time that it holds the row, and
its prediction is already precise. So a landing must not be traced without need.

## Statements that report nothing

A plan is sent when its statement ends. A statement whose error is caught never ends, but its reads chose the branch.

| Idea | Why not |
| --- | --- |
| `client_min_messages = debug5` reports each aborted subtransaction | The proposal can lower it. PostgreSQL 18 also reports each I/O at such levels. Not built. |
| Compare `pg_stat_get_xact_numscans` with the plans, always | The planner itself scans indexes to estimate joins and ranges. |
| Compare only if a handler can have run, judged by `track_functions` and the text | Built first. Any concatenated `EXECUTE` could be a `DO` block with a handler, so a loop over 80 tables that joined `users` read all of `users`, and did not land. |
| **Compare only if a subtransaction did start** | Subtransaction numbers are consecutive. A function that raises `client_min_messages` for one empty block reveals the current one, before and after the steps. |

A table with an unexplained scan or an undone write is read whole, and the others stay precise. PostgreSQL 17 does not
report index searches, so more of its scans stay unexplained. A compiled function can scan a table without any plan, so a
call of one also turns the comparison on.

## Cost

`go test ./internal/engine/seal -bench Loop` runs 5,000 updates by key in a loop. These are the milliseconds from the first lock to
the finished footprint, on a shared machine, six alternating runs:

| | Median | Range |
| --- | --- | --- |
| Untraced | 160 | 128 to 172 |
| Traced | 686 | 437 to 807 |
| Traced, with the capture trigger's own insert neither planned nor reported | 487 | 476 to 534 |

Reading a plan took the Go side 49 µs, in parallel with the database. Plans are merged by shape, with a list of literals for
each condition, so that the analysis and the probes run once for a loop and not once for each iteration. Baselines are probed
after the execution, through a cursor whose snapshot precedes it.

## What a plan hides

| Hidden | Handling |
| --- | --- |
| A partial index's predicate, and an order that an index provides | Both come from the catalog. |
| `UNION ALL` shows its first branch's columns for all | Those scans give no values to a join. |
| The expressions of `VALUES`, `LIMIT` and windows | In a correlated position, all columns are read. |
| `MERGE`'s conditions and assignments | All columns of the target are read. |
| `COLLATE`, and the settings of the moment | No residual comes from a plan unless the analysis proves that there are none. |
| The rows that `ON CONFLICT DO NOTHING` finds | The unique columns of all rows must remain. |

Eight deliberate defects in these rules and in the accounting each fail a named test. The oracle tests run once more with the
predicted reads removed, under random planner settings.

## What no footprint solves

A loop that calls a transfer function for a few hundred accounts has precise reads, but locks a busy account in its first
iteration and holds it to the end. [update-queue.md](update-queue.md) has the solution.

## Reads that neither method had

Differential tests found five landings with wrong results. Searching for their siblings gave 25 cases, of which the previous
code missed 24.

| Wrong assumption | Now |
| --- | --- |
| A lock on the parent row stops new children. | A replica-mode writer checks no foreign key and no deferrable unique constraint, so those reads are sealed. Marking such writers in the feed would be more precise, but needs another trigger on each table. |
| `IMMUTABLE` functions read no table and no setting. | Each body is analysed. That also admits pure functions that are declared `VOLATILE` as residuals. |
| Eight named settings can change a condition. | All can, except for a list. |
| `=` means equality. | Not for a type with a user's overload, or a value with another collation. |
| Large objects need no fence. | Their catalog is locked. Declining would have left no plan for a slow proposal. |

## Changed keys

Repair by key needs the keys that changed since a branch point. Keys are copied from the history only when a chunk leaves it,
so a change costs nothing on arrival. A background pass keeps each key's last commit. Compacting only when a log had doubled
lost an hour of the reference load: the doubled size exceeded the limit, and the oldest keys went first. A log now also
compacts when it reaches the limit. On an 8-core VM, `-bench KeyLog -benchtime 60x` then kept all 7,981,038 keys of a
simulated hour at 60,000 changes a second. The log ended at 521 MiB, because the simulation outruns compaction, and listing every
key took 62 s. Keys that never repeat fill it sooner: by estimate, after nine minutes of 20,000 inserts a second.
