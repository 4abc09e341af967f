# Errors that a landing could cause a customer

The design allows one: a serialization failure. Three others were known.

## "new multixact has more than one updating member"

Three customers' updates failed with `XX000` in a long run, one in the millisecond in which a landing was terminated.

The cause is a race in PostgreSQL that any `ROLLBACK` has. `RecordTransactionAbort` marks the transaction as
aborted, and only later does it leave the process array. In between, `DoesMultiXactIdConflict` ignores it as an aborted
updater, so another `UPDATE` does not wait. `MultiXactIdExpand` then keeps it as in progress, and finds two updaters. The
row needs a multixact, which a foreign key's check creates. Landings roll back far more often than applications do.

I held the aborting backend in that window with gdb, at `ProcArrayEndTransaction` or `XidCacheRemoveRunningXids`.
17.10 and 18.6 gave the same results.

| The aborting transaction | Members besides the key share | A second `UPDATE` |
| --- | --- | --- |
| Updates | update | `XX000` |
| Locks, then updates, as the fence did | update | `XX000` |
| Updates in a subtransaction | update | `XX000` |
| Locks, then updates in a subtransaction | lock, update | Waits |
| Locks in a subtransaction, then updates | lock, update | Waits |
| Updates in its 66th subtransaction | update | Succeeds |

A lock and an update under one transaction ID collapse into the update. Under two they stay two members, and a locker
counts until it has left the process array. The first idea, to run the statements in a subtransaction, therefore does
nothing for a row that was not locked before.

I chose to lock in a subtransaction, which leaves the landing's rows with the top-level ID. The fence and the dry run
already locked the expected rows. Two gaps needed more:

- Early statements locked nothing. They now lock the rehearsal's rows first, in tables that a foreign key references.
- Only a table's first 2,000 rows were recorded, so a hot row that followed a long statement was not locked by the fence.

The last line of the table covers every row: for an ID outside the backend's cache of 64, PostgreSQL decides "in
progress" from the commit log. I rejected it, because it marks all snapshots as overflowed, and those of a standby stay so
until every older transaction has ended. A `BEFORE UPDATE` trigger would make PostgreSQL lock each row for customers too,
and under the updater's own ID.

With gdb on a real landing, `direct` and `optimistic`, on 17 and 18, the customer's update failed in all four cases before the
change, and waited in all four after it. I could not provoke it without gdb: 6,300 rollbacks beside 254,000 updates gave no error.

The cost, in three alternating runs on one 8-core virtual machine whose speed varied. "After" includes the deadlock rule below.

| | Before | After |
| --- | --- | --- |
| Median fence in ms, `BenchmarkAttempt/keyed` | 2.63, 3.38, 3.28 | 3.61, 3.38, 3.06 |
| The same, `gated` | 4.63, 5.98, 5.77 | 4.82, 6.09, 5.67 |
| Median committing attempt in ms, 60 medium proposals at 5,000 writes/s | 111, 124, 99 | 124, 135, 111 |

The fence's cost is below the noise, and early statements pay about a tenth. One of those 180 proposals did not land in
40 s. Its 22 attempts each ran out of time for their locks, and a dry run, unlike a fence, never adapted to that.
It does now, and a change with over 1,000 rows to lock is no longer timed as a candidate for `direct`. Three further runs landed
180 of 180, with no such failure and medians of 82 to 89 ms.

That left exposed every row that the landing updated without having locked it. `TestRowThatBeganToMatchIsLockedBeforeItsUpdate` asserts that
state of the row, as an expected failure. The error itself has no test, because only a debugger holds a backend in that window.

A later review found no further way. A search for the rows that began to match would run the statement's conditions twice inside the fence, with their side effects, and would miss the updates of functions and cascades.
A row trigger can lock only after PostgreSQL has taken the same lock under the updater's ID. A stronger lock there would block the foreign keys' checks of customers.

### Every row

This was removed again, because it [kept restarted nodes closed](bugs/subtransaction-overflow.md).

Locking first is also incompatible with retries: a customer that waits for a released subtransaction's lock waits for the
top-level ID, and a rollback to a savepoint does not wake it. Landings therefore use the rejected option now. A recursive
function gives IDs to 64 subtransactions, and all writes follow in a savepoint. No row needs a lock or a multixact.

My first version passed a test of the rows' transaction IDs, and still failed under gdb, on 17 and 18. `TransactionIdIsInProgress`
answers true, before it looks at the commit log, for an ID above the last one that has ended. A busy database hides that. Each savepoint is now
followed by one aborted subtransaction, and the test uses gdb. A proposal's own `EXCEPTION` block has a later ID, so it is exposed until any later transaction ends.

The cost is 67 transaction IDs, 0.7 ms and a round trip for each attempt, and overflowed snapshots. Beside a write transaction that was 20,000 transactions old,
point reads of recently written rows ran at 72,000 to 78,000 a second without an overflow and 71,000 to 80,000 with one. At 500,000, the
machine's noise (72,000 to 212,000) hid any difference. I did not measure a standby, whose snapshots stay overflowed until every older
write transaction has ended, or an age beyond `subtransaction_buffers`, where the known slowdown begins.

A landing can meet the same error from a customer's rollback. That refused the proposal as `sql_error`, and is now retried.

## Losing a deadlock

PostgreSQL checks each lock wait once, after `deadlock_timeout`, and aborts the session that checks. If A has waited 999 ms
for B, and in that millisecond B waits for the landing and the landing for A, then A loses, however fast the landing's own
detection is. I timed that cycle to close 1 to 10 ms before A's check. Customers lost 26 of 30.

The time of every check is known from `pg_locks.waitstart`. A landing now takes its first lock, and starts a fence, only
when none is due within 50 ms, and the watchdog ends a longer one 20 ms before a check. Customers then lost 0 of 30.

| Option | Why not |
| --- | --- |
| A shorter `deadlock_timeout` or poll for the landing | It only narrows the window. |
| End the landing only if it waits or is waited for | Both waits can begin between two polls. |
| Never wait, with `NOWAIT` | The proposal's own statements wait. |

The price is that any customer's wait of a full second ends the attempts that hold locks at that moment. A slow check
with no early statement holds none before its fence. The rule uses the database's `deadlock_timeout`, not that of a session or role.

One kind of deadlock needs no timer. If a session holds a lock on a table and queues for a stronger one, a holder that then
asks for a conflicting lock fails at once. The swap did that, and a customer's `ANALYZE`, `LOCK` or `TRUNCATE` lost.

## `DROP INDEX CONCURRENTLY` of a replica identity

The command commits the loss of the identity first, and runs the closing event trigger last. `UPDATE` failed in between,
because pgland publishes the table. The opening trigger cannot move the table to the other publication: the command
fails if its transaction has written. Treating all such tables as keyless would cost them exact seals and the `shadow` strategy.
The opening trigger therefore refuses the command, and names the two alternatives.
