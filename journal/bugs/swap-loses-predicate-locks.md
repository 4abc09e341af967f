# A swap lost predicate locks

**Found by** an independent model tester. A SERIALIZABLE transaction read a row in a savepoint and rolled that back. After a swap, it and a writer of that row committed a write skew.

**Cause.** The rollback releases the table's lock, but keeps the predicate locks on tuples and pages. The swap moves the rows, and SQL cannot promote those locks to the relation, as `CLUSTER` does.

**Fix.** The swap waits for an open or prepared transaction with such a lock on a swapped table or its indexes, and checks again under its own locks. A committed transaction's locks matter only to writers with a snapshot from before the swap, which the guard rejects.

**Cost.** The fence reads `pg_locks` once more, and such a transaction delays the landing like any lock holder. It is not measured.

A second tester measured that read on a loaded machine: with 137,000 predicate locks on another table, writers waited 126 to 295 ms, and with 9,000 no wait was logged. The swap therefore waits while an old transaction is open and more than 15,000 exist.

**Tests.** `TestSwapWaitsForPredicateLocksOnTuplesAndPages` and `TestSwapWaitsUntilThereAreFewPredicateLocks`.
