# Making staging equal plain SQL

## Problem

Differential scripts against psql found nine faults in `shadow`, seven of them without any concurrency. It recomputed stored generated columns, skipped their cascades, compared a `citext` foreign key with the wrong `=`, ignored `OVERRIDING USER VALUE` and `ORDER BY`, gave `CURRENT_TIMESTAMP` in a trigger one value for each batch, and replaced a user's `now()`. The analysis was a list of known obstacles over unbound text, and the cross-check covered about a thousand keys and was switched off by any serial column.

## Three layers

| Layer | Decides |
| --- | --- |
| Allowlists | Parse tree nodes and their fields, built-in functions that are not immutable, and every column of the tables' catalog rows. `to_jsonb` enumerates those, so a column that a new PostgreSQL adds is an obstacle. |
| Rules in each batch | What depends on the data: a stale generated value, a missing parent, a unique value that another row still holds, a trigger that changes a protected column. |
| The comparison | Everything else, at one branch point, on all rows. |

## The comparison

| Option | Outcome |
| --- | --- |
| Keep the rehearsal in parts, with a larger sample | Rejected. The orphan was one row in 500,000. |
| Run the file whole, and always compare in the rehearsal | A 30 ms change of a table of 100 million rows would scan all of them, for a plan that is rarely used. |
| Always compare beside the staging | `land` would take as long as the plain statement. |
| In the rehearsal if the tables cost less than twice its time, otherwise beside the staging | A statement of 0.3 s that ranks its own table took 30 s for one batch, and delayed its rehearsal by that. |
| The same, but always beside the staging below `min_duration` | Chosen. |

The price is the rehearsal in parts, which took 9 s for 10 million rows. A rehearsal now costs the plain statement, its capture and the comparison.

Exempting a column because two staged runs differ would have exempted the `CURRENT_TIMESTAMP` fault, which differs in every run. So a generated value must also be able to reach the column. That is exact for defaults. If a statement or a trigger generates values, every assigned and inserted column is a candidate, and the second run decides.

The layers are not a proof. The differential test later found that a `BEFORE INSERT OR UPDATE` trigger also fired for the `INSERT` that fills the workspace. A comparison misses that while the trigger leaves the branch's rows as they are. The copy of a trigger now has no `INSERT` event.

## The transaction's time

A schema at the front of the search path replaced `now()`, but not the keywords, `pg_catalog.now()` or a body that was bound at creation. No SQL sets a transaction's timestamp. Triggers, and functions that read the time, are therefore copied into the workspace with a constant in their text. The copies also made `TG_TABLE_NAME` and schema-qualified audit tables possible.

## Why not the relational tree

Its repair compares two snapshots in several round trips. The mirror needs one static statement that runs inside a customer's transaction, and a round needs one query from a log to keys. A second analyser built those, until [the tree was divided by key](shadow-operators.md).

## Constraints

- A unique index whose columns do not change is built without uniqueness on the copy. The file is the same. That fixed deferred constraints, whose brief duplicates had stopped the mirror.
- `UPDATE` can fail on a unique value that another row is about to give up. That depends on the order of rows, so it is declined.
- A cascade was first designed to look for the parent in its copy. A parent that is merely not staged yet then looks deleted, so the parent records its deleted keys instead.
- Counter triggers aggregate many keys into one row, and have no rule.

## Migrations during staging

| Fault | Options | Chosen |
| --- | --- | --- |
| The log's trigger names a renamed column | An event trigger that disables it; or a check inside it | The check. It is IMMUTABLE with a `regclass` argument, so it runs only when the plan is invalidated, and it works with event triggers off. |
| `DROP TYPE` fails on the copy, also on other sessions' temporary tables | Delete the dependencies; or make them automatic | Automatic. An index without its operator class could not even be dropped. |

## Inserts without a copy

Inserting into a ledger inside the swap's transaction would spare its copy. But a READ COMMITTED statement that keeps an older snapshot, such as a STABLE function or `COPY (query)`, would see the swapped table changed and the ledger unchanged, and the guard cannot tell it from one that is about to take a new snapshot. So only the partitions that receive no row are spared.

My first version took those partitions from the rehearsal alone. The benchmark's ledger is partitioned by a hash of its serial key, so the comparison's row fell into another one, and `live-table` went from 3 s to over a minute. Every partition is now copied if a generated value can reach the partition key.
