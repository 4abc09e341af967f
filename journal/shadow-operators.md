# Staging on the operator tree

Staging had its own SQL analyser, with a rule for each kind of statement. Of the corpus's 182 proposals that write 300 rows or more, it fitted 107. The most frequent obstacles were temporary tables and blocks (15), queries whose top reads no table (7), tables without a key (7), groups over changed rows (6), `ON CONFLICT` (4) and writes in `WITH` (4).

## Options

| Option | Result |
| --- | --- |
| More rules in that analyser | Each combination of kinds needs its own. |
| Maintain a `repair.View` for each statement | It compares two snapshots. Batches have thousands, and a held snapshot keeps the swap from starting. |
| **Divide the operator tree by key, with static SQL** | Chosen. 162 of the 182 fitted when it was introduced. |

A *unit* is a set of keys: those of a table, or of a query's output. A statement runs in the unit of one of its reads. It reads other tables live if their columns are unchanged, and otherwise from a *derived table* that an earlier unit fills. A derived table has a log like a live one, so one repair covers both. Equalities in the tree lead from a logged row to the keys that it affects. Upserts, `MERGE`, cascades, counter triggers and a block's variables are rewritten to plain statements on temporary tables.

The other 20 have loops (5), triggers that read changed rows or fire for a statement (6), or one of seven rarer obstacles. The package did not shrink, although the second analyser is gone.

A batch can see newer live rows than the derived tables reflect, so its failure may be true of no state. It therefore defers its keys, and only one transaction for all logged keys refuses a proposal.

## Sums

A repair must subtract a key's old addend. Storing a row for each took 23 of 55 µs a row, for a change with four sums. Arrays of about 100 neighbouring keys take 7 µs, and later corrections go into a second table. Together with longer batches, that halved the database's time for staging 150,000 rows, from 10.2 to 5.2 s in single runs.

It did not shorten the fence. That change takes about 0.4 ms a key there, spread over a dozen tables and indexes, and did not land on 10 million rows at 6,000 writes/s. Not tried: one table for all sums of a unit, and skipping steps whose columns a write has not changed.

## Inserts in place

A table that receives few rows is not copied. The landing's transaction inserts them with the table's triggers disabled in its own view of the catalog, because the workspace has fired them. The first version also disabled every foreign key. A customer's uncommitted deletion of a parent would then have left an orphan, so only a key to a swapped table is disabled.

## Cold rows in a table ten times their size

`large-change --rows 10000000 --cold-rows 1000000 --rate 12000 --hot-row-rate 3000 --steps cold --nodes 1`, a tenth of the intended size. Each ran once, on 32 shared cores.

| Design | Time | Hot row | Load average |
| --- | --- | --- | --- |
| Copy, which the planner chose | 29 s | 100% | 18 |
| In place | 33 s | 39% | 50 |
| A backfill, which is not atomic | 4 s | 46% | 50 |

The backfill's figure shows that the machine's load explains much of that loss, so the run does not isolate the long transaction's harm. It gave no reason to change the rule.

## Rehearsal time

A rehearsal takes 1.7 to 7 times as long as the plain statement ([figures](../docs/design/large-changes.md#figures)). For the change with four sums, the statement with its capture is half of the database's time, reading the captured rows more than a quarter, and the comparison a sixth, which six sessions share. Reading all partitions' images in one pass, and listing fewer keys, cut the update of 100 partitions from 78 s for 1 million rows to 33 s a million for 10 million. Partitions and cascades still use the row trigger, at 9 µs a row.

## Resuming

Each batch records its range and its counts in its own transaction. A new leader locks that table, changes the job's secret, and stages the gaps if its plan has the same digest. The tables are unlogged, so a failover still starts again.
