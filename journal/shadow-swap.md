# The swap, and snapshots that are older than it

## Problem

Ten million live rows cannot be changed in one transaction: it locks each row until it commits, and its age slows the hot row. So the result is built beside the table and swapped in. A swap is a catalog change, and the catalog ignores snapshots. A transaction whose snapshot is older than the swap reads the new files with that old snapshot.

## Rename or exchange

PostgreSQL 18, a table of 100,000 rows with a view, a referencing foreign key, a publication and a grant. The landing adds 1 to a column and inserts a marker row elsewhere.

| After the swap | Rename | Exchange of `relfilenode` |
| --- | --- | --- |
| View | reads the old table | right |
| Foreign key, publication | on the old table | right |
| Grant | lost | kept |
| REPEATABLE READ reader from before staging | sees 0 rows | sees 0 rows |
| REPEATABLE READ writer from before staging | `UPDATE 0` | `UPDATE 0` |
| Reader from after staging | new value, no marker | new value, no marker |
| `COPY t TO` with that snapshot | new value | new value |

Neither helps with snapshots, and rename needs every dependent rebuilt under the lock. Exchange won. What it needs beyond `relfilenode`:

- TOAST pointers contain the TOAST table's OID, so the TOAST tables change owners (`reltoastrelid`, `pg_depend`) instead of files. They are renamed at cleanup.
- Dropped columns must be recreated and dropped in the copy, or the tuples would not match.
- Logical decoding sees no row change. pgland's own feed gets a message that any row may differ. Other subscribers would diverge, so their presence is an obstacle.
- Standbys need nothing: the commit carries the invalidations. Tests compare the standby's rows and run `amcheck` on the primary.

## A guard alone was not enough

The first design kept the copy current only by repairs, and made old snapshots fail. The guard is an empty partial index whose condition is an IMMUTABLE function. Each backend evaluates it at its first use of the table after the swap, and the function reads the job's row with the caller's snapshot. `CREATE INDEX` would scan the table, so the guard is created on the empty copy and moved in the catalog.

It had holes. `COPY table TO` opens no index. A backend evaluates the condition once, so a volatile function that passes lets a later stable one through. And a READ COMMITTED statement that waited for the lock must pass unless it keeps its old snapshot, which the guard guessed from the call stack and the first word of the query. It missed `EXECUTE`, and any leading comment. A poll that cancelled old `COPY` commands every 2 ms narrowed the first hole and could not close it, so the strategy was off by default.

No way was found to make `COPY` fail:

| Idea | Why not |
| --- | --- |
| Row security during the transition | Superusers bypass it, and `COPY FROM` fails. |
| A view or a partitioned table in the table's place | `COPY TO` then fails for every snapshot, with an error that is not retryable. |
| A row with a dangling TOAST pointer that only old snapshots see | Deliberate corruption, and a column list avoids it. |
| A table access method whose handler tests the snapshot | Runs SQL inside the relation cache, also in logical decoding and autovacuum, which have no snapshot. |
| Block writers, repair, and wait for old snapshots under the lock | The blocked customers' own snapshots keep the horizon from advancing. |
| Store both versions of each row, and flip them with one transaction ID | That ID is open for the whole staging, which is what slows a hot row. |

## The mirror

So the rows are made right instead. An old snapshot sees the whole landing if every written table is swapped, and customers' transactions whole if they write the copy themselves. The price of the first is that no statement runs inside the fence any more; `INSERT ... VALUES` is staged once, and a side table is copied.

| Question | Options | Chosen |
| --- | --- | --- |
| How does it start from an exact copy? | Repair the backlog beside the mirror, with row locks and retries; or one more fence | The fence. A repair and a mirror never write the same row. |
| How does it evaluate a key? | Rewrite the statement as an expression; or a shared unlogged workspace with the table's triggers | The workspace, in a subtransaction that is rolled back, so a hot key leaves no versions to skip. |
| Do its rows land? | Trust them; rewrite all in the fence; or compare | Rounds recompute each logged key and compare. Only differing keys go to the fence, so the mirror can run for seconds. |
| Serial IDs of added rows | `nextval`; a pool in a table; reserved values with a counter | The last. `nextval` would change the customer's `currval` and `lastval`, and a pool's deletions fail under REPEATABLE READ. |
| How is a failure recorded? | A row; a sequence | A sequence, which no rollback undoes and no snapshot hides. |

The fence updates a differing row instead of deleting and inserting it. `EXPLAIN ANALYZE UPDATE` and `COPY (UPDATE ...)` keep the snapshot from before their lock wait, and can follow only an update.

The guard remains for REPEATABLE READ and SERIALIZABLE, with no guessing: such a transaction would not see the verdict, and its predicate locks are on the old files.

Two mistakes that the tests found:

- The subtransaction was rolled back with SQLSTATE `PL000`. A code that ends in `000` is a class, so the handler also swallowed a real error, and old snapshots lost rows. The comparison kept the landed rows right.
- The guard index was live on the copy, so every REPEATABLE READ writer stopped the mirror.

What an old snapshot sees is the change applied to its own state, which is a state that no later snapshot has. Joined tables count as of each row's last staging, and a check that a customer's write broke for a moment is not enforced on it. One case is open by PostgreSQL's own rules: a transaction that reads the table, releases that lock with `ROLLBACK TO SAVEPOINT`, and then uses `COPY`, sees the table first without and then with the landing. A `SELECT` gets the guard's error.

## Locking several busy tables

With two swapped tables and customers that write them in both orders, a transaction that starts between the two lock requests takes the second table and waits for the first. In a test with eight such sessions, two landings had 28 failed attempts of eight fences each. Now one more session for each table requests its lock at once. It can never get it, but newcomers queue behind it with nothing held, and the fence's deadlock check moves existing holders ahead of it. Three runs of the same test had no failed attempt.

## Knowing that no old snapshot is left, on any node

Polling `pg_stat_activity` misses unknown standbys, and a standby would replay the guard's removal while its old snapshot lives. Instead a row is inserted into a small table, which is vacuumed until its page is all-visible. That proves that the primary has no older snapshot. The WAL record of it conflicts with older snapshots on every standby, so replay does not pass it while one exists. This barrier runs before the mirror starts, so that customers do not pay for a long wait, between its start and the swap, and before the cleanup.

## The checker

The independent checker decodes the log at the end of a run. A swap's row writes are not in it, and the catalog rows of replaced files are pruned by then. The checker now follows the copy's own changes, takes the difference between copy and table as what landed, and holds old catalog rows with a physical slot whose `catalog_xmin` is set by one feedback message.
