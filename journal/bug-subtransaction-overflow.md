# A landing kept restarted nodes closed

Found by independent model testers, who crashed the primary under Patroni, and restarted a standby, after a checkpoint inside a landing.

**Symptom.** Customers had no primary for 307 s, against 4 s with plain SQL. The standby rejected connections for 19 s.

**Cause.** Every landing overflowed the subtransaction cache on purpose, to avoid a [rare `XX000`](customer-errors.md). PostgreSQL cannot
start hot standby from an overflowed snapshot record, and without a primary no later record comes.

**Fix.** The overflow is gone. A fence locks its rows and then opens a savepoint that is never released. Lock and update are then
two members of a multixact, and a rollback ends the update first, so a customer waits for the lock. Since no savepoint is released,
a rollback to the try's savepoint still wakes that customer, and retries work as before.

**Cost.** A row that is updated before the fence, or that the rehearsal did not update, can again fail a customer's `UPDATE` that arrives
in the microseconds of a rollback, as beside any transaction. Locking those rows before each statement needs a savepoint for each,
which overflows the cache too. Locking them before a whole phase holds a busy row for as long as the phase. Neither was built.

**Tests.** `TestTriesDoNotOverflowTheSubtransactionCache` and `TestUpdateThatMeetsARollbackSucceeds` in `internal/fence`. The early cases of
`TestRowsAreLockedAndUpdatedUnderDifferentTransactionIDs` in `internal/landing` are expected failures.
