# The differential test

## Problem

The release c0a533a had twenty kinds of wrong result that its tests did not show. Most needed two or three features
together, such as an identity column and `OVERRIDING` under `shadow`. No test varied the schema, the settings and the
plan at once. The landing code was about to be replaced, so the test could depend on none of its internals.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What is driven | Real processes, through the API | Calling the packages would be several times faster, but would bind the test to the code under test. Three of the kinds below are in session pools and branches. |
| How a plan is forced | A failpoint build asks the test for the plan, and draws each timing decision from a seed | Tables large enough to make steps slow cost seconds for each case, and the plan would depend on the machine. |
| How commits are ordered | The landing pauses at its failpoints, and a transaction that waits there is dropped | Free-running customers need the commit order from the log, and their results are not serial under READ COMMITTED. The checker covers that. |
| The reference for row images | The `ctid`s that a table lost and gained | Triggers would repeat pgland's method, with its mistakes. |
| Checks | `measure NOT IN (values)`, with the values that the reference returns before the commits, and often after them too | A random predicate mostly fails in the rehearsal or cannot fail at all. |
| SQL with several right results | The grammar adds total orders and canonical forms. After a difference, the reference reruns the case with ten other plans and row orders. | Leaving out `citext`, `numeric` and caseless collations would remove the types whose equal values differ. |
| Reduction | Remove list items, then replace expressions by leaves that the generator recorded | Shrinking the random choices needs far more runs, at about a second each. |

## What it finds in c0a533a

The subject is c0a533a with the forcing hook, which is commit 8a76ec0. The test was copied there with two edits: it sets
no `NoNodeAgents`, and every case has `LimitsDrift`, because that release lacks `drift max`. The grammar was written with
the list of kinds at hand, but without any script that reproduces one.

Of 6,646 cases with `-differential.plan=shadow`, on seeds 1 to 290 and about 215 each from 30000, 31000 and 32000, 290
failed. Seed 320 is from a further run that was stopped early. These seeds were examined:

| Seed | Kind |
| --- | --- |
| 320 | `shadow` ignores `OVERRIDING USER VALUE`. |
| 30148 | Under `shadow`, `now()` in a trigger is not the landing's timestamp. |
| 112 | A pooled session keeps an old role setting. |
| 13 | The role's `bytea_output` is dropped. |
| 109 | A branch lacks a custom setting of the primary. |
| 61 | `optimistic` misses a write of a large object that it read, and lands the old value. |
| 49 | `EXPLAIN ANALYZE` creates a table, and that lands. |
| 87 | A computed `setval` takes effect. |
| 47 | The report shows rows of a schema that the role cannot use. |
| 6 | A customer's `SET UNLOGGED` gets the error `55000` after another action. |
| 130 | CR LF in a literal becomes LF. |
| 11 | The samples omit all inserts or all deletes. |

Not all 290 failures were examined. None that was showed orphaned rows or a broken exclusion constraint under `shadow`,
a foreign key against a replica-mode writer, `TRUNCATE` through the gate, a function matched by name, or an inheritance
child's columns, although the grammar has their ingredients. The identifiers of an insert with `ORDER BY` were found out
of order once, by an earlier grammar. Other encodings, logical slots on standbys, retention and oversized input are
outside the grammar.

## What it found in the new code

| Fault | Cases in that run |
| --- | --- |
| A check or effect query that read none of the updated columns of a row image ran before the change. Checks were judged on no rows, and effects were lost. | 9 of 2,029 |
| A false `overwrite` refusal on a row that the proposal had inserted | 1 of 2,029 |
| `quote_all_identifiers` made a footprint read the catalog of roles, so that no attempt succeeded | 1 of 2,029 |
| `quote_all_identifiers` changed the names of tables, which counted as drift | 9 of 16,382 |
| Row images were parsed under the role's `array_nulls` | 1 of 1,233 |
| pgland could not parse `now()` under the role's `DateStyle` | 5 of 1,261 |
| The guard against `setval` stopped the call that `shadow` itself makes | 8 of 1,261 |
| A check that failed in `shadow`'s late comparison had no failing rows in the verdict | 16 of 20,445 |
| `shadow` fired a trigger for `INSERT OR UPDATE` while it copied rows | 1 of 20,445 |
| A divided `DELETE` broke a deferred foreign key that the whole statement satisfies, and was refused | 1 of 5,287 |

The last run was on commit 26f0023, with new seeds from 170000, 180000 and so on to 320000. It took 9 minutes on 16
virtual machines of 8 cores.

| Outcome of 20,766 cases, 6,802 of them on PostgreSQL 17 | Cases |
| --- | --- |
| Wrote rows under `direct`, `optimistic` and `shadow` | 5,326, 9,382 and 1,466 |
| Of those, after a commit during the landing | 3,490, 5,751 and 965 |
| Wrong rows, effects, check outcomes or customers' results | 0 |
| Ambiguous | 2 |
| A valid proposal refused | 1 |

With seed 200040 under `shadow`, a role setting changed before the landing, and a table that
an effect reads was reindexed during the staging. All 22 attempts then failed with "the schema changed", until the
refusal for contention. One repetition passed. `shadow.Landing.Attempt` did not restart the staging after that error.
A test reproduced the endless attempts, and it now restarts. The long run was not repeated after that fix.

400 cases under `optimistic` execute 87% of the statements of `relational`, 93% of `repair`, 90% of `footprint` and 81%
of `landing`. They do not reach what only large tables do: several batches, in-memory value indexes and size limits.
With the fence removed, the fourth seed fails; `TestMissingFenceIsDetected` keeps that so.

The test sees only outcomes. A rewrite that pgland's own comparison rejects falls back to another plan and passes, so a
faulty rewrite shows only where that comparison misses it. That is why the trigger fault took so many cases. After its
fix, a build that counted each such rejection by `shadow` as a failure met none in 5,287 cases, of which 1,870 landed under it.

## Wrong guesses and false alarms

- **Seeds were not independent.** A pooled session carried one scenario's settings into the next, so reductions dropped
  the statement at fault. The server now restarts before each scenario.
- **Few proposals fitted `shadow`**: 3 of the first 159 cases landed under it. Every second seed now favors simple
  schemas and row-wise SQL, which gives 7%.
- **30% of the first cases wrote no row.** Calibration now removes most such statements, which leaves 9%.
- **A branch reused an identifier after `SET UNLOGGED` and `SET LOGGED`.** That is PostgreSQL's fault, and 18.6 shows it
  without pgland: insert into a table with a `serial` key, run both commands, insert, crash, and insert again. The last
  insert gets a duplicate key. The grammar leaves such tables logged.
- **After `ALTER COLUMN TYPE`, a PL/pgSQL trigger fails in the sessions that have run it before.** A dropped transaction
  had run it on the subject only. Types now change only on tables without triggers.
- **A `FULL JOIN` without an equality** is valid only if the planner reduces it. One that plain SQL ran was refused in a
  landing, where it joined `pgland_old`. The planner saw fields of a row, whose conditions reduce no join. `OFFSET 0` makes them columns.
- **A replica-mode writer can violate a deferrable unique constraint**, so `amcheck` does not check uniqueness.
- **PostgreSQL's own constraint errors show a row from a schema without `USAGE`.** The report may then show it too.

## Runs after the marker, the update queue and staging on the operator tree

| Commit | Cases | Differences |
| --- | --- | --- |
| ad2912a | 3,115 | **One wrong result**: an `UPDATE` skipped the rows of an earlier `INSERT`. Two seeds with an internal error, and one false refusal. |
| 01b025f | 21,177 | Two false refusals: a `ROLLUP` of a constant, and an update queue that failed forever. |
| 7bf5747 | 20,498 | No wrong result and no false refusal. **A customer's `DROP SCHEMA` got "tuple concurrently updated"** once. |

The wrong result passed verification, because only a landing uses a view that was decoded from the rehearsal. That copy has its own tree, and
a map that was keyed by the other tree's inputs matched nothing. All differences of the first two rows are fixed, although the queue's stale copy
is only avoided and not explained. The failed `DROP SCHEMA` (seed 9072013) is open. The cleanup after a swap, which updates catalog rows
without a lock on their table, is the suspect. That run also failed twice for other reasons: plain PostgreSQL gave a customer `42804`
where pgland's database did not (seed 9065028), and a query of the test met its own lock timeout of 3 ms.

An independent reading found five wrong results that the generator had not. Four were in staging, and concerned the order of triggers,
cascades and sorted rows. Most needed data that changed after the comparison. The fifth was a series that read other parts' rows. All five are now declined.

## The code of large tables

No case had more than one batch, so the test could not find the rows that 3f4b5f6 lost. A forced plan now sets the sizes of batches, rounds and chunks, and a second grammar has tables and writes that make staged rows conflict.

That release has no such setting. I set its five size constants to 3 or 2, added the failpoint between chunks, and gave every seed the new grammar.

| Grammar | What it found in 3f4b5f6 |
| --- | --- |
| With maintenance, about 25 seeds | In 6, wrong or lost rows after an interrupted `DETACH PARTITION CONCURRENTLY`. In 5, a corrupt index. |
| Without maintenance, about 14 seeds from 3000 | In 6, an invalid proposal landed. I examined seed 3000: an eviction had removed rows whose parent was deleted. |

Three earlier versions of the grammar missed the eviction, one of them in 312 cases. They reordered every row, which logged the orphans too, or spread the orphans over all batches, so that a later batch refused the proposal. The loss needs rows that are pending only because of their parent.

The test still does not reach indexes that are filled during staging only because of a table's size, or blocks and merges of large derived tables.

## Invoked code

Readers found wrong results that 20,766 cases had not, because random data seldom lets a wrong plan pass its verification and fail later. A fifth of the
generated cases now use tables on which the rehearsal hides the difference, and one commit reveals it. The reference had also fired deferred triggers by
`SET CONSTRAINTS ALL IMMEDIATE`, and so shared that mistake. It now runs the checks from a deferred trigger, inside `COMMIT`.

That trigger planned the checks with the snapshot from the start of `COMMIT`, so an `IMMUTABLE` function that reads a table missed the deferred triggers' writes.
Seeds 9330041 and 9330151 blamed pgland for it. The checks now run below a statement that takes a new snapshot (`TestReferencePlansChecksAfterTheWritesOfDeferredTriggers`).

The refusal for an unknown timing of constraints was accepted after any `SET CONSTRAINTS ALL IMMEDIATE`. The reference now also requires that a
pending trigger writes a table with a deferrable trigger (`TestRefusalForUnknownTimingNeedsItsPrecondition`).

With this test copied into the release 3f4b5f6, 472 cases under `optimistic` from seed 2001 gave 23 failures. They include a retry with the `currval` and the cursor of
an earlier try, a view that dropped an assertion, a divided statement that repeated a function, the order of deferred triggers, and an interrupted `DETACH`.
None was traced to the table outside the change feed. That release retries only after an interrupt, so the gate's holder also starts a deadlock.

## Application schemas, with each fix reverted

`TestApplicationSchemasEqualPlainSQL` ran once against each reverted fix, from seed 7000, on PostgreSQL 18.6 and an overloaded machine.

| Reverted fix | Cases until a failure | Difference |
| --- | --- | --- |
| [Clearing a workspace fires no trigger](bugs/workspace-clearing-fires-triggers.md) | 28 | The rows differ. |
| [Handlers are declined](bugs/handlers-catch-staging-errors.md) | 31 | The rows differ. |
| [A failed fence's results are discarded](bugs/failed-fence-leaves-stale-results.md) | 55 | The effects differ. |
| [The mirror's identifiers are not adopted](bugs/mirror-sends-unlanded-identifiers.md) | None in 96. With the added write, 15 (seed 7101) | The effects name other rows than have landed. |
| [A second insert has its own lookups](bugs/repair-misses-trigger-queries.md) | **None** in 96, or in two runs of four minutes with the added write | The next section's grammar finds it. |
| A skipped row is found through its origin | 32 | The rows differ. |
| [No published row is withdrawn](bugs/withdrawn-inserts.md) | 1 | A subscriber gets other inserts. |
| [The rewrite needs no privilege of the owner](bugs/rewrite-stalls-or-skips-rows.md) | 3 | The rewrite does not end. |
| No former bug: each batch omits one key from the rewrite's queue | 1 | A polling consumer misses rows. |

The two misses led to two added writes: one under the mirror before the last round, and one to the teams that only a second insert reads.
The check for a polling consumer is new too. The rewrite's other fixes, for later constraints, key types and detached partitions, are outside the grammar.

The test program installs pgland's SQL itself. With `-differential.executable` from other sources, the server waits for `pgland init`, and the test hangs without a message.

## Writes that observe each other

An independent model tester found 18 wrong results in which the rehearsed rows hid an order. `TestOrderedWritesEqualPlainSQL` has one bill for each wallet at the rehearsal, and a second one after the staging.

It ran on the release before those fixes, with the second insert's lookups reverted too. Of 36 cases from seed 1, each run alone, 22 differed:

| Family | Cases that differed |
| --- | --- |
| A chain of triggers, also in a batch loop | 2 of 12 |
| The last of several trigger updates | 3 of 3 |
| Cascades | 4 of 6 |
| One counter trigger for two statements | 3 of 3 |
| A second insert's lookups | 3 of 3 |
| A loop's `STABLE` function | 1 of 3 |
| An upsert or a `MERGE` | 6 of 6 |

Two first versions missed bugs. The calibration removed a statement that inserts no row at the rehearsal, which is what hides the repeated counter. And a trigger that ends in `RETURN coalesce(NEW, OLD)` can assign
any column, so its lookup is total, and the restart hid the missing one. Why the application grammar misses that bug was not established.

The grammar has no clock readings, sequences or staged times, which the comparison with plain SQL exempts. Only tests of package shadow cover those.

## Cost

The goal was 0.7 core-seconds for each case, and it was missed. A case costs 1.5 to 2, and more than half of that is the
start of its branch. On a shared machine, 81 cases took 158 core-seconds with the page store, 163 with full copies and 158
with a spare; the profile had no function above 5%. Rehearsing several proposals on one branch would amortize the start,
but a check's values could then no longer be calibrated on the state that it meets.
