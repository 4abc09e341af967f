# A rewritten statement omitted FOR UPDATE

Found by an independent model tester.

**Symptom.** A landing did not wait for a customer who had locked a wallet, so both withdrew its balance, which ended at -100. The same happened for a clause in a SQL view or a `WITH` query, and under `shadow`.

**Cause.** Lowering read a query field by field, and ignored its locking clause.

**Fix.** Lowering lists the fields that it keeps for each node type that it reads that way, and rejects a statement or a view in which another is set. The statement then runs as written. `shadow` accepts a locking clause only on a table that it swaps with all partitions, because the swap's exclusive lock waits for every holder of a row. The first version ignored the list after `OF`, and so declined a join with a table that is not locked.

**Cost.** A slow statement with a locking clause has no view, so any change to what it read repeats the attempt. `shadow` declines a clause on any other table, including a partitioned one of which it swaps a part. The share that lands was not measured.

**Tests.** `TestSlowStatementWaitsForTheRowsOfItsLockingClause` in internal/engine/landing, `TestEachFieldOfANodeIsLoweredOrRejected` in internal/sql/relational, `TestWorkUnderAnExplicitLockIsNotStaged` in internal/engine/shadow.
