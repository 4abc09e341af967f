# Precise footprints without old values

## Problem

The seal must find every commit that changes what an execution depended on, and few others. PostgreSQL offers no read
set, and logical decoding sends only the new row and the old key. From an update alone, one cannot tell whether the row
matched a predicate before, or which column changed.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not |
| --- | --- |
| `REPLICA IDENTITY FULL` | Every customer update logs its whole old row. |
| SERIALIZABLE's predicate locks as the read set | They are pages and tuple IDs, escalate to the table, and have no columns. |
| Keep the latest value of every row in the index | Memory grows with the database. |
| **Analyse the SQL, and probe the matching rows before the change** | Costs one more scan per predicate, and stops at 150,000 rows. |

A filter has no negation, so dropping any part of it gives a superset. The probe runs the filter, not the original
predicate. That way the Go evaluator and the baseline describe the same set however much was dropped.

A join takes its values from the source's own baseline probe. A second query would be wrong under READ COMMITTED: a
change between the two is in the baseline, so it is no conflict, but not in the values.

## What the tests found

The oracle executes the proposal again after each customer commit. Its first 2,000 proposals found no miss, which was
misleading: it described a written row by a column that never changed, and a trial ended at its first conflict. After
both were corrected, it found a miss within 50 proposals. Under `REPLICA IDENTITY FULL` every column is "identity", so a
changed primary key went unnoticed.

| Found by | Defect |
| --- | --- |
| The false-conflict rate (4.4% where under 1% was expected) | The deparser rejects a tree without a version number, so no `now() - ...` or timestamp literal was ever evaluated. The fallback hid it. |
| Counting marker calls in every kind of PL/pgSQL statement | libpg_query's tree omits the initial value of a `record` variable: a read that no footprint would have had. Such a body is now opaque. |
| Analysing 7,088 statements of PostgreSQL's regression suite | `RETURNING` changed a column in place that a join term pointed to. Also, `pg_partition_tree` locks every partition, which then looked like an unpredicted access. |
| A parser test | libpg_query rejects `NOT /* c */ IN`. Comments are now blanked before parsing. |

Six deliberate defects (conditions pushed below a `LIMIT` or into the nullable side of a join, no widening after an
earlier write, and the like) each fail one named case of `TestConflicts`.

## Cost per change

With 30 open predicates of 50,000 rows each on the busiest table, on a busy machine, one run each:

| Baseline lookup | µs per change |
| --- | --- |
| Binary search | 8.6 |
| Interpolation search | 7.2 |
| A bit set per baseline, then interpolation search | 4.4 |
| **A bit set per baseline, then binary search** | 5.3 to 5.7 (longer runs) |

The guess that fewer search steps would help much was wrong: the time is cache misses, one per baseline at best. The
binary search stayed because it is shorter and sees only one lookup in twenty. One counting filter shared by all
baselines of a table would need one miss per change, but filling it would hold the index's mutex for milliseconds,
during another landing's fence. It was not built.

## Snapshots

A watch on the primary starts from a snapshot, not an LSN: a commit that waits for a standby is in the WAL and in the
feed but not yet visible. The summary remembers which of the last 2^24 transaction IDs have committed. Without that, one
old open transaction would make every snapshot look older than the history. A commit from just before the feed started
is in neither the feed nor the snapshot, so the first snapshot of each coverage waits for the gate's current holders.

## One lookup for all baselines

At 1,000 open footprints the index needed 2.7 cores for 120,000 changes/s: each of 100 predicates cost every change a
cache miss. The shared table that was rejected above is cheap after all, if its buckets are indexed by the hash's high
bits. A baseline is sorted by hash, so it fills them in one sequential pass. Each bucket has one bit for each of 64
slots, which names the few reads to ask. Equality predicates are routed by the new row's value.

| µs per change, alternating, three runs | Before | After |
| --- | --- | --- |
| 50 footprints | 1.57, 1.64, 1.79 | 1.09, 1.14, 1.21 |
| 1,000 footprints | 23.5, 22.2, 20.6 | 3.49, 3.40, 3.51 |

Of what remains at 1,000, half is 50 range predicates, which are tested one by one. An interval tree would remove that,
and was not built.

## Long rehearsals

The summary's key tables fill up: 18% of unchanged keys look changed after 2 minutes at 60,000 writes/s, and it cannot
tell columns apart at all. A rehearsal of 3 minutes that read one column of 50 rows, while customers wrote another,
sealed as a conflict even at 17,000 writes/s. Now the footprint without the written rows goes to the leader after 2 s.
Each final read takes over the tally of its preliminary one if that is empty or has the same rows, and otherwise asks the
summary. The same rehearsal passed at 50,000 writes/s. Keeping the history on disk would also serve the narrowed reads,
but costs 14 GB an hour.

## False conflicts that refused real fixes

A model that used the product on the Pagila schema had five valid proposals refused after two minutes each. No customer
had written a row that they depended on. Each was a read of the whole table, which any insert conflicts with.

| Shape | Cause | Fix |
| --- | --- | --- |
| `id = (SELECT ... WHERE lower(email) = ...)` | Scalar subqueries gave no values, and a dropped condition gave all of them. | The probe flags the rows that satisfy the dropped condition. |
| Keys from a temporary or a just-filled table | No values were known. | The insert's source is followed. |
| `ORDER BY id LIMIT 1000` of 200,000 rows | Over the probe limit | The probe finds the 1,000th value, and the baseline proves that it has enough rows. |
| `data @> '{"v": 3}'` | Go cannot evaluate it. | The landing's session evaluates it on the changed rows. |

Two simpler designs are unsound. Evaluating a subquery before the change and using its result misses a commit between
that query and the baseline probe. Evaluating the predicate on the current rows inside the fence misses a row that
matched only while the statement ran, so the residual is evaluated on the versions in the feed.

A second model then found four ways in which a temporary table gets values that no statement writes to it (`IF NOT
EXISTS`, a cascade, `INHERIT`, `OVERRIDING USER VALUE`). Each landed a stale value. Tracking now stops at any definition
outside a short list. The same reader found that a read of `ctid` was compared by column values, so that an update that
keeps all values went unnoticed, and that `format('... %s', clause)` was analysed with a clause that an `IF` had not
assigned. A variable's text now counts only where its assignment has certainly run.

The oracle failed once in 3,000 proposals, on `a = a + 1` after a customer had set `a` to NULL. That was the oracle's
error: it described the increment of a NULL as no write.

## Time of the analysis

Each analysis read the definitions of its tables and functions again. Caching them with the catalog took an update of two
rows from 18.8 to 2.0 ms on a shared machine. Sorting a baseline of 100,000 rows as byte slices took 60 ms of 109; it is
now sorted by its integer hashes.
