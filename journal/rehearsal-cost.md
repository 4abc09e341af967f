# The cost of a rehearsal

## Problem

A rehearsal should take at most 1.5 times as long as its file on a branch. An update of 1 million accounts took 24 s, of which the statement
needs 8 to 9 s. That is the roofline, because one backend runs the file as written. 150 single-row updates took 11 s.

The figures are from four cores of a busy 32-core machine, with one node, PostgreSQL 18.6 and all files on tmpfs. A tracer in the server timed
each query. They are single runs unless stated, and two equal runs differed by up to 30%.

## Result

Seconds from the submission to the report, with the two versions run alternately and no customers.

| Proposal | Before | After | Plain statement on the primary | On a recorded branch, which also logs its writes |
| --- | --- | --- | --- | --- |
| Update of 1 million accounts, with a check | 21.2, 23.8, 23.1 | 12.4, 11.8, 13.0 | 10.1 | 18.7, 12.7, 17.8 |
| Credit of them, with ledger rows, a check and an effect | 71.0 | 31.0 | 16.5 | 31.3 |
| Delete of 150,000 orders that cascades to 450,000 lines | 24.7 | 8.4 | 2.3 | 4.3 |
| 150 single-row updates in savepoints (separate runs) | 10.8 | 0.5 | | |

Only the update meets the target against the primary's time. The credit's comparison follows its file. The delete's takes 4 s, mostly in one session,
because only one worker has the deleted keys. An update that assigns a constant also spends about 7 µs a row on the overwrite rule's baseline.
Below 100,000 rows, about 2 s of fixed costs dominate: the branch, the plan for `shadow`, and the analysis of the steps.

## Each change by itself

| Phase | Proposal | Before, s | After, s | Change |
| --- | --- | --- | --- | --- |
| Statement with its capture, and a check | Update, 1 million | 14.0 | 8.4 to 9.6 | Typed capture |
| Rows for the overwrite rule | The same | 2.6 | 0.8 to 1.2 | Stamped rows are not printed |
| Digest for a plan in place | The same | 3.3 | 0 | The strategy is chosen first |
| Ages of rows | The same | 0.9 | 0.4 | Measured once |
| Comparison, after the file's end | The same | 2.4 | 0.4 | It stages beside the file |
| Statement, check and effect | Credit, 50,000 | 2.4 | 1.0 to 1.8 | Typed capture of partitions |
| Verification of a plan that then loses | The same | 7.6 | 0 | A view's repair has an estimate before it is measured |
| Verification for conflicts that do not occur | The same | 4.7 | 0 | Left to the landing |
| Second timing | The same | 1.5 | 0 | Omitted if the first shows warm caches |
| Plan for `shadow` | 150 updates | 8.6 | 0 | Omitted: its last repair would run all statements in the fence |
| Analysis of 40 steps | The same | 1.1 | 0 | Omitted for steps under 0.5 ms |

## Typed capture

| For one image of nine columns | µs a row |
| --- | --- |
| `record_out` alone, without the loop that builds chunks | 0.73 |
| `record_send` | 0.51 |
| A temporary table with one composite column | 0.78 |
| `INSERT` into an existing temporary table | 0.38 |
| **`CREATE TEMPORARY TABLE AS`** | 0.27 |
| Reading that table | 0.10 |

Only rehearsals use it. A landing prints its rows anyway, for the row log, and would write the primary's catalogs for each statement. The
evidence adds the cost of the landing's capture to each step's time.

A partition tree needs a statement trigger on its root, and transition tables do not say in which partition a row is. The partition constraints
give that, and are evaluated only for the rows that are printed. A table for each partition would need one scan for each.

**Failed.** At first every `INSERT ... SELECT` into partitions used typed capture. A session's first capture table costs 50 ms, which a one-row proposal paid too.
`EXPLAIN` now decides, with a threshold of 200 rows.

The row trigger, at about 12 µs a row, remains for writes by triggers and functions, tables that several statements write, rows that can move
between partitions, partition keys with a user's function, and cascades that reach a table twice.

**Wrong guess.** I expected the overwrite rule to need no rows of `SET points = points + 1`. A trigger sets `updated_at`, so the server parsed all of them to find
that each was a current time. Two aggregates over the typed tables now show that.

**Failed.** Printing through two set-returning functions, one result row for each write, took 5 s instead of 2.6: both spilled to disk before the first
row was sent. A recursive query over tuple ID ranges sends chunks while the server parses.

## Staging beside the file

The plan for `shadow` takes counts and times from the rehearsal. The early plan assumes that all are large, and its digests count only if the final plan
has the same SQL. It starts once the file has run for `min_duration` and still writes WAL.

A check for consecutive identifiers would see the gaps that staging leaves in a sequence. If `EXPLAIN` expects 20,000 writes, the file therefore draws from a private copy of
its sequences, as a landing's range does. Without that estimate, a plan that calls `nextval` compares afterwards.

| Change | Proposal | Phase | Before, s | After, s |
| --- | --- | --- | --- | --- |
| Private sequences | Credit, 400,000 | Comparison after the file's end | 2.8 | 0.75. The statement rose from 7.0 to 9.6, because staging shared its four cores. |
| No indexed image tables for subqueries that cannot join | The same | Check and total | 1.7 | 0.6 |
| Every worker gets the derived tables | Cascade from 500,000 orders | Comparison | 5.1, 5.1 | 2.6, 3.3 |

A credit of 1 million then rehearsed in 32.4 s against 23.1 s on the primary, or 1.4 times that. It is one run at a load average of 90, and the earlier version took 37 s right afterwards.

The cascade's rehearsal still takes five times its statement: 7.1 and 10.1 s against 1.4 and 2.1. That statement ends before `min_duration`, so nothing overlaps with it, and the footprint's probes,
the printed rows and their ages take up to a second each.

## The choice of `shadow`

Its estimate was 0.5 s plus 2 µs for each copied row, a third or less of the real time, so a cold credit of 50,000 rows copied 1 million accounts.
It is now 1.5 s, plus 4 µs for each copied and each written row, plus 30 µs for each insert in place. The constants are fitted by hand to narrow rows.

| Proposal, in 1 million accounts | Customers' writes/s | Estimate, s | `land` to verdict, s |
| --- | --- | --- | --- |
| Update of all, on 32 cores | 42,000 | 9.5 (from the formula) | 12.0, 6.0, 6.4 with the set-based repair. Without it, over 25. |
| Cold credit of 50,000 by `shadow`, as before | 3,000 | 2.6 | 8.4 |
| The same, now in place | 3,000 | 2.5 | 3.8, 3.3 |
| Live credit of 10,000 | 3,000 | 6.0 | 6.4, 12.3, over 40 |
| Live credit of 25,000 | 3,000 | 6.7 | 11.6, 21.2 |
| Live credit of 100,000 | 3,000 | 9.6 | Over 40 |

The live credits ran without the set-based repair, on saturated cores. Those that missed a factor of two had failed fences, which the estimate omits.

## A small proposal

Its SQL takes about 80 ms, nearly all to load a new backend's catalog caches and compile functions: the same steps take 5 ms the second time. Opening
its branch takes 200 ms. Fifty rehearsals at once took 3.4 and 3.8 s on the four cores. [Rehearsals now share a session](hosted-rehearsals.md).
