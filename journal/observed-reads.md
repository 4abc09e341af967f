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
| **Compare only if a handler or compiled code can have run** | A table with an unexplained scan is read whole. The others stay precise. |

`track_functions` names the functions that ran. An `EXECUTE` whose text is unknown, apart from quoted names and values,
counts as a handler, because it can be a `DO` block. A write that was rolled back has lost its locks and its captured row,
so it discards the trace. PostgreSQL 17 does not report index searches, so more of its scans stay unexplained.

## What a plan hides

| Hidden | Handling |
| --- | --- |
| A partial index's predicate, and an order that an index provides | Both come from the catalog. |
| `UNION ALL` shows its first branch's columns for all | Those scans give no values to a join. |
| The expressions of `VALUES`, `LIMIT` and windows | In a correlated position, all columns are read. |
| `MERGE`'s conditions and assignments | All columns of the target are read. |
| `COLLATE`, and the settings of the moment | No residual comes from a plan unless the analysis proves that there are none. |
| The rows that `ON CONFLICT DO NOTHING` finds | The unique columns of all rows must remain. |
