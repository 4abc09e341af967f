# The cleanup dropped the function of an uncommitted copy of a guard

Found by an independent model tester.

**Symptom.** On PostgreSQL 17, each query on a table that `CREATE TABLE ... (LIKE t INCLUDING ALL)` had created during the cleanup failed with `XX000`.

**Cause.** `DROP FUNCTION ... CASCADE` did not see the copied statistics object.

**Fix.** The cleanup waits for the transactions that hold the table and have created or exclusively locked a relation.

**Cost.** Such a transaction delays the cleanup. Not measured.

**Tests.** `TestCleanupWaitsForAnUncommittedCopyOfTheGuard` in internal/engine/shadow.
