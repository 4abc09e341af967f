# Failing old snapshots exactly

This entry follows [shadow-swap.md](shadow-swap.md), and replaces its watcher, its strict wait and its guard index.

## Problem

A transaction can read a table, roll back to a savepoint, and run `COPY table TO` after the swap. Nothing shows that it did. For large tables a watcher cancelled that `COPY`, which depended on timing. For tables under 150,000 rows the swap waited for a moment without snapshots, which never comes beside overlapping reports: 24 of 302 corpus proposals missed for that reason. Four paths to seeing both states remained.

## Options

| Option | Outcome |
| --- | --- |
| Keep an identity copy, and let the landing's transaction replace its rows, so that old snapshots see none of the landing | Rejected on paper. The identity mirror must stop once that transaction locks the copy's rows. A snapshot that is taken after the last check and before the commit then misses every write of that window, and no check can come late enough. Without a window, all deletions must fit in the fence, which is about 10,000 rows. Large tables would keep the watcher. |
| Pad small tables so that the watcher has time | Still timing. |
| Block writers first, commit the last repair, then lock out readers | The lock upgrade deadlocks with every transaction that reads and then writes. |
| Find a trace of the released read, such as open file descriptors | It would clear idle reports, but a real reader of that kind would starve the swap. |
| A row version that `COPY` cannot read | Chosen. |

The earlier entry concluded that `COPY` cannot be made to fail, because a column list avoids any output function. That overlooked a step: `COPY` calls `slot_getallattrs` first, which fetches every attribute, including dropped ones. Fetching a by-value attribute of length 3 is an error. So each copy has one more column, which is NULL except in one row version. The swap removes that version, and adds the column to the live table as a dropped one of length 3. Only older snapshots reach the value, on any node, whenever it replays the swap.

The price:

- The error is `XX000`, with a message that explains nothing. The watcher gave `57014`.
- The dropped column stays, because rows written since then count it. Later swaps reuse it.
- Adding it changes the row type, so a running function that returns the type can fail once, as with `ADD COLUMN`. I reasoned that from the source, and did not measure its rate.
- `VACUUM FULL` and `CLUSTER` fail with the same error while an older snapshot exists. They would erase the marker, so they must not succeed.

## The guard

The guard index was evaluated once in each backend, and its removal blocked readers. The expression of an extended statistics object is folded at every planning, and is created and dropped beside readers and writers. It is attached with the log's trigger, so the fence does no work for it.

With `COPY` and REPEATABLE READ failing, the mirror served only READ COMMITTED statements that keep the snapshot from before their lock wait. The guard must tell those from the others, which are planned with the same old snapshot and then take a new one. The first design guessed that from a list of bad cases. This one lists the good cases, and fails the rest:

- The client's own query is recognized by the planner's memory context, whose parent is the message and not a portal. No comment or keyword affects that. My first test compared only the depth, and was always true. My second missed the context that a message with several statements has, and a load test caught it.
- A nested query is recognized by the error context: a write, a foreign key's check, or a plain query that a volatile function runs itself.

Failing a write that calls a STABLE function would break applications, so the mirror remains where such a function may read a swapped table. I considered deleting it, which would have removed about 700 lines.

A cached plan passes the guard unseen. A function that is planned with a new snapshot, in a session that may hold an old one, therefore discards its plans. One case is left: a session that has planned a statement after the swap, and then imports an older snapshot. Planning every statement anew until the cleanup would cost more than P5 allows, and a transient plan is keyed on `xmin`, which the two snapshots can share. The swap waits for exported snapshots instead, which leaves an export in the last milliseconds, or a later one by an older transaction.

## Deadlocks at a swap of several tables

PostgreSQL fails a customer at once if it requests a lock that conflicts with one that a waiter for the same table already holds. The lock queue needs such a lock. Two more sessions for each table, which take turns at waiting while holding only the other tables, would avoid that, at several milliseconds in each fence. I did not build it. The first fence now holds nothing while it waits, and only after it has failed is the queue used.

## A fault that the new tests found

Between the swap and the cleanup, the replaced TOAST table still had the live table's name, so `ALTER TABLE` with a rewrite failed with `42P07`. It is now renamed when the copy is created.

## The hot row: the mirror was the wrong suspect

`run live-table` raised the hot row's p99.9 to 924 ms, and the mirror was blamed. Without any mirror it was 918 ms, and 1,393 ms in a second run. A sample of the row's rate every 100 ms showed the cause: the row sustained about 6,500 writes/s without the log's trigger and 4,000 with it, against a demand of 5,000. The trigger runs under the row's lock.

Microseconds for one update of one row, with six pipelining sessions on an 8-core virtual machine, three runs:

| Trigger | Time |
| --- | --- |
| None | 38 to 51 |
| The log's | 70 to 107 |
| An early return after comparing `xmin` and the key as records | 61 to 76 |
| The same test in a `WHEN` clause, which is parsed again for each statement | 54 to 69 |
| A function that only returns | 44 to 48 |

So a call is nearly free, and each expression is not. The trigger is now rewritten with the hot keys as constants, and those keys get a log entry that no snapshot sees, so every repair includes them. That alone brought the p99.9 to 77 ms, against 29 ms without proposals.

## One fence instead of eight

A swap of three tables took three fences to add triggers, one for the mirror, the swap's, and three to remove them. With 100 partitions the 200 trigger fences each invalidated every customer's plan. `CREATE TRIGGER` needs its lock only so that no open transaction misses the trigger. Waiting for those transactions does the same, as `CREATE INDEX CONCURRENTLY` shows, so the objects are created on a table of the job's and moved in the catalog.

The mirror ran until every older snapshot had ended: 10 s beside 5 s reports with standby feedback, after a first wait as long. Placeholders now cover the time before it, and the guard rejects a snapshot that does not see its last start. It therefore runs only until the statements in flight have ended.

## Measurements

All on virtual machines with 8 cores and up to 13% of stolen CPU time, with PostgreSQL 18.6.

`pgland-bench run live-table`, three alternating pairs. The hot row's p99.9 in ms, without and with proposals:

| Commit | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 3f4b5f6 | 15, 7,037 | 26, 1,480 | 165, 5,935 |
| fa8cf7b | 62, 415 | 19, 125 | 27, 288 |

The limit of 50 ms is still missed. The planner first made three or four attempts in place for each proposal, none of which succeeded, and a timeline shows the row's rate falling during those. The run with 77 ms had two such attempts in all.

With `min_duration = "0s"`, which skips those attempts, two runs on the same machine gave 13 and 27 ms, and 10 and 42 ms. In a third, every landing gave up on `shadow` after waiting 6 s before staging, for a cause that I did not capture and that 11 further runs did not show, and the attempts in place gave 183 ms. A slower machine could not sustain the hot row even without proposals: 1,033 and 2,390 ms, 686 and 1,230 ms, 189 and 204 ms.

`pgland-bench faults --nodes 5 --authors 8` had 7 swaps in 311 s with 17 faults, at fa8cf7b. Each fence that timed out ended its attempt, and other landings on other rows kept stopping the mirror. With further fences in the same session and whole tables reserved on a retry, 12 swaps landed in 193 s, and 11 of 23 tries succeeded. That run had only receiver faults, so the two are not comparable.

## 100 partitions still fill the fence

A table of 200,000 rows in 100 partitions with two indexes each, under 1,500 Zipf writes/s and overlapping reports, landed within 90 s in 4 of 10 runs over several commits. The fence on a busy 32-core machine:

| Step | ms |
| --- | --- |
| Locks on the partitions | 2 |
| Repair of 34 keys, and the verdict | 8 to 12 |
| Checks | 2 |
| Marker columns | 2 to 5 |
| Update of 600 rows of `pg_class` | 13 to 16 |

The copies' locks (2 ms) and the TOAST dependencies (3 ms) now precede the customers' wait. Discarding the session's plans first, to make invalidation cheaper, gained nothing. The `pg_class` update cannot precede the last repair, because the transaction would then see the two tables' files exchanged. A repair that is written for exchanged names, reading the copy and writing the live table with its triggers off, would remove half of the fence. It is untried.
