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

What an old snapshot sees is the change applied to its own state, which is a state that no later snapshot has. Joined tables count as of each row's last staging, and a check that a customer's write broke for a moment is not enforced on it.

## A reader that releases its lock

The mirror relies on the lock that a reader of the old files holds until it ends. A subtransaction's rollback releases it. A REPEATABLE READ transaction could read the table, `ROLLBACK TO SAVEPOINT`, and run `COPY table TO` after the swap. One READ COMMITTED statement could do the same in a STABLE function with an exception handler. Both saw the table without and then with the landing.

There are three ways out for such a snapshot: it reads the old rows again, it fails, or it does not outlive the swap.

**It cannot read the old rows.** `COPY` finds the file through the catalog snapshot, which is always new. Inside one file only `xmin` and `xmax` decide, and SQL can stamp a row only with a running transaction's ID. That transaction would be open for the whole staging.

**It cannot be made to fail.** Between `DoCopy` and the heap scan the only code that a catalog can supply is the table's access method handler and the columns' output functions. The handler also runs without a snapshot, in logical decoding. A column list avoids any output function. Row security turns `COPY TO` into a query, but not for superusers, and it rejects `COPY FROM`.

**So it must not outlive the swap, and it cannot be identified.** Without a write, a subtransaction leaves nothing in shared memory: no ID, no lock, and no statistics before the transaction ends. Two ideas to identify it failed:

| Idea | Why not |
| --- | --- |
| A guard index before the swap, which rejects or registers REPEATABLE READ readers | A backend evaluates it once, so an earlier READ COMMITTED transaction disarms it. The first read can also be a `COPY`. |
| Compare `backend_xmin` with a marker transaction, to recognize READ COMMITTED | It dates a snapshot only relative to the marker. A statement from before it looks the same at either level. |

Every snapshot from before the swap's lock is therefore a suspect. Once the lock is granted, the fence waits a third of its deadline for them, and rolls back unless each that remains is

- a single statement that began its transaction, or
- blocked by the swap, directly or through a row lock, in a statement that plans its tables. REPEATABLE READ then fails at the guard, and READ COMMITTED takes a new snapshot. Blocked sessions cannot be required to end, and at 20,000 writes/s some are always older than the lock request.

I had expected the first rule to cover every statement in autocommit mode. The extended protocol sets `query_start` again at Execute, so there it differs from `xact_start`, by about as much as four pipelined statements take. A tolerance would admit the very sequence that the rule is for. The price is that long statements or REPEATABLE READ transactions which always overlap starve the swap: a test with two readers of 100 ms each did not land in 100 s, and a fault run with one such reader on each node had 1 shadow landing in 790 s, against 22 in 640 s before. A refusal is within the promises and a wrong answer is not, so that is the default, and `allow_open_snapshots` is the other design.

**On a standby, the log alone cannot do it.** Replay ends a snapshot only at a record with a conflict horizon. Before the lock record, that leaves the snapshots taken between the two. After it, the record also waits for the queries that are queued behind the lock, which hold snapshots, and PostgreSQL detects no such deadlock: the standby would stall for `max_standby_streaming_delay`. A busy primary could not even write that record, because its own blocked sessions hold back the horizon. So another session flushes the lock record, and each standby runs the same check once it holds the lock. Holding up the replay with a sentinel lock would cost the fence nothing, but could then only terminate the reader, not retry.

Standbys without a customer's session are not asked. Otherwise one that is distant, delayed or catching up would prevent every swap.

What remains needs a read and a rollback in the moments between the mirror's start and the swap, and then `COPY table TO` in the same transaction, and one of these:

- The standby was not asked, or did not answer. A swap that waited for it could not survive the loss of a node, and one that is fed from an archive is not even known.
- The swap blocked the transaction in a statement that then did not plan the table: Parse without Bind, `pg_relation_size`, a function that runs `LOCK` or `COPY`, another partition, or a row lock whose holder did not update the row. Its text does not tell it from the blocked statements that must be tolerated.

## Cancelling instead of waiting

The strict wait never ended beside reports that overlap, and `allow_open_snapshots` gave up P3. A procedure on each node now cancels a `COPY` whose snapshot is older than the swap, and a streaming standby that does not answer delays the swap.

| Question | Answer |
| --- | --- |
| Poll from the server, or in the database? | In the database. The server sends `CALL` and disconnects. The procedure sends nothing, so it survives the server, and it commits after each poll, so it holds no old snapshot. |
| Can a small table be defended? | No. Its `COPY` takes less than one poll. Padding its file to 20 ms of scanning would take about 80 MB. Writing it in place would show READ COMMITTED statements half of the landing. It keeps the strict wait, with the hole for blocked statements. |
| Can that hole be closed by tolerating no blocked transaction? | With several tables, every transaction that begins during the lock wait is a suspect, so no swap would succeed under load. |
| Which functions force the strict wait? | Formerly any non-volatile one with a handler. Now only those that may read a table, so a `try_cast` does not. |

This defence depends on timing, unlike the rest of P3. Each poll also holds a snapshot for a millisecond, which a standby's replay may wait for, so the watchers start only after the mirror's barrier.

I removed `allow_open_snapshots`, and had to put it back. In the corpus, backfills of live tables of 10,000 to 50,000 rows have no plan in place, and the reports use the extended protocol, so the strict wait was the largest cause of misses. One proof is untried. An index that is attached before the barrier could make each backend that plans the table take a session-level advisory lock, which survives a rollback. An unmarked backend, whose statement began sooner after its transaction than the table could be copied, has not read it. That would clear dedicated reporting connections, but leave a lock in customers' sessions.

## Retrying with the mirror

A failed attempt stopped the mirror. Beside reports of 5 s, the next attempt then waited for two barriers, about 12 s. With the mirror kept, a second attempt took 0.3 s. In the fault suite a swap of three small tables stayed open for over five minutes, and each of its attempts needed two fences in a row to succeed. A running mirror now gets further tries for 2 s, before other proposals can stop it. With four authors such a swap then landed at its second attempt. With eight, on eight cores at 67% CPU pressure, it still starved, and so does the released version there.

## Many partitions

The copies of partitions are now partitions of one copy, and a table has one log and one mirror, so the number of statements no longer grows with them. The catalog work does. With 100 partitions of two indexes each, on a loaded machine, the fence spent 9 ms on 200 locks, 5 ms on the repair and 33 ms on the exchange, and nine attempts under 1,500 writes/s all failed. With 24 the fence took 5 ms. Attaching the guards before the fence would save three of about nine catalog updates for each partition, and is untried.

## Deadlocks on a standby

Replay takes a swap's locks one by one and cannot give one back. No order avoids a reader that takes them the other way round, and a session on a standby cannot take a lock that would queue readers. It can hold up the replay, though: the swap first locks a table of the job's, which pgland holds on each standby until no reader is between two swapped tables. A reader that starts in the instant after that can still deadlock.

My first version stalled the replay for 30 s. A conflict with a snapshot waits for the whole transaction to end, and the gate's transaction had polled. It now ends whenever the replay waits for any snapshot.

## Locking several busy tables

With two swapped tables and customers that write them in both orders, a transaction that starts between the two lock requests takes the second table and waits for the first. In a test with eight such sessions, two landings had 28 failed attempts of eight fences each. Now one more session for each table requests its lock at once. It can never get it, but newcomers queue behind it with nothing held, and the fence's deadlock check moves existing holders ahead of it. Three runs of the same test had no failed attempt.

The fence first held SHARE UPDATE EXCLUSIVE while it waited, to keep vacuum away. PostgreSQL reports a deadlock without any timer to the second of two sessions that each hold a table and want more of it, so a customer's `ANALYZE` or `LOCK` got `40P01`. With one table the fence now holds nothing. With several it needs a lock to stay ahead of the other sessions' requests, and takes the weakest. Polling with `NOWAIT` instead would lose the deadlock check that moves the holders ahead.

## Knowing that no old snapshot is left, on any node

Polling `pg_stat_activity` misses unknown standbys, and a standby would replay the guard's removal while its old snapshot lives. Instead a row is inserted into a small table, which is vacuumed until its page is all-visible. That proves that the primary has no older snapshot. The WAL record of it conflicts with older snapshots on every standby, so replay does not pass it while one exists. This barrier runs before the mirror starts, so that customers do not pay for a long wait, between its start and the swap, and before the cleanup.

## The checker

The independent checker decodes the log at the end of a run. A swap's row writes are not in it, and the catalog rows of replaced files are pruned by then. The checker now follows the copy's own changes, takes the difference between copy and table as what landed, and holds old catalog rows with a physical slot whose `catalog_xmin` is set by one feedback message.
