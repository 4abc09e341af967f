# A loop with COMMIT got other rows from FOR UPDATE than in psql

Found by reading the code.

**Symptom.** A loop over `SELECT ... FOR UPDATE` also updated the next row, and committed. Without its `COMMIT`, which a proposal ignores, it visited other rows than in psql.

**Cause.** A locking clause skips a row that its own transaction has written since the query began. psql fetches all remaining rows at the first `COMMIT`, and one transaction fetches them in batches.

**Fix.** The rehearsal refuses a `COMMIT` in a loop whose query has a locking clause, also in a view, unless it proves that no unfetched row is written: the query has one table, and every update or delete of that table in the block
equates a unique key with the current row's. Code that cannot be analysed is refused.

Rejected: refusing every such loop. It is the usual form of a batch job. Also rejected: fetching all rows first, because psql skips the rows that the first iteration writes.

**Cost.** A loop that updates its row through a function, or whose query has a join, must lose its `FOR UPDATE`.

**Test.** `TestCommitInALoopOverLockedRowsEqualsPsql` in internal/sql/proposal/scripttest.
