# A reader lost a deadlock with a migration's step

**Found by** the generated migrations, and by reading the code (the second case).

**Symptom.** A transaction that had read a table got `40P01` when it locked or altered that table while a step waited for it. So did a plain `UPDATE`, if the step was a `CREATE TRIGGER` and an `ADD COLUMN` of that table.

**Cause.** PostgreSQL fails a lock request at once if it conflicts with a lock of a session that already waits for the requester. The step held `SHARE UPDATE EXCLUSIVE` from its verification, or `SHARE ROW EXCLUSIVE` from its first statement.

**Fix.** The step verifies its tables in a savepoint, and releases those locks. After its statements it fails the attempt if another transaction has since recorded a schema change of those tables.
The rehearsal records which tables a step locks exclusively, and a fence with several statements takes that lock first.

**Failed attempts.** None was built. `NOWAIT` would starve on a busy table.

**Cost.** Five more statements before each fence and one inside it, which were not measured. A transaction that names a partition directly can still meet such an upgrade of its lock.

**Tests.** `TestReaderWinsTheDeadlockWithAStep` and `TestStepIsRefusedForAChangeWhileItWaits` in internal/engine/migration.
