# A procedure could not commit on a recorded branch

An independent model tester found it.

**Symptom.** On PostgreSQL 18, a `DO` block or a procedure with `COMMIT` failed with `invalid transaction termination`. On 17, if such a statement failed at its last commit, the record lacked the parts that it had committed.

**Cause.** The proxy inspected the statement in the same implicit transaction, which PostgreSQL 18 turns into a transaction block at its second statement.

**Fix.** For a statement that can commit and is alone in its transaction, the proxy takes the writer's lock for the session, and ends the transaction of its inspection. The lock therefore also outlasts each inner commit. If the last transaction fails, `propose` names the statement.

**Cost.** Five more round trips for each `CALL` outside a transaction block. Their time was not measured.

**Test.** `TestProceduralCodeCommitsOnABranch` in `internal/generate/recording`.
