# A landing kept restarted nodes closed

Found by independent model testers, who crashed the primary under Patroni, and restarted a standby, after a checkpoint inside a landing.

**Symptom.** Customers had no primary for 307 s, against 4 s with plain SQL. The standby rejected connections for 19 s.

**Cause.** Every landing overflowed the subtransaction cache on purpose, to avoid a [rare `XX000`](../customer-errors.md). PostgreSQL cannot
start hot standby from an overflowed snapshot record, and without a primary no later record comes.

**Fix.** The overflow is gone. A fence locks its rows and then opens a savepoint that is never released. Lock and update are then
two members of a multixact, and a rollback ends the update first, so a customer waits for the lock. Since no savepoint is released,
a rollback to the try's savepoint still wakes that customer, and retries work as before.

At first, that left a row exposed that was updated before the fence. Such a statement now locks its expected rows too, and opens a savepoint.
A phase has at most six of those, and the sixth locks the rows of all later statements.

**Cost.** An early statement looks each row up twice, and holds it from its start; not measured. That applies only to tables that a foreign key references.
A row that the rehearsal did not update, or that a customer locks `FOR KEY SHARE` in another table, can still fail a customer's `UPDATE` that arrives
in the microseconds of a rollback, as beside any transaction. A trigger cannot lock it: PostgreSQL has already done so under the updater's ID.

**Tests.** `TestTriesDoNotOverflowTheSubtransactionCache` and `TestUpdateThatMeetsARollbackSucceeds` in `internal/engine/fence`, and
`TestRowsAreLockedAndUpdatedUnderDifferentTransactionIDs` in `internal/engine/landing`.
