# A reader that locks its table loses a deadlock with a step (open)

Found by the generated migrations.

**Symptom.** An operator's transaction had read a table, and its `ALTER TABLE` failed at once with 40P01 while a cleanup waited for that table.

**Cause.** A step holds `SHARE UPDATE EXCLUSIVE` while it waits for its stronger lock. PostgreSQL reports that cycle to the second waiter without any timeout. Plain writes are not affected, because their lock does not conflict with that one.

**Fix.** None.

**Failed attempts.** None was built. The weaker lock cancels an autovacuum and keeps the verified objects unchanged outside the fence. Releasing it moves that verification into the 50 ms.

**Cost.** None.

**Tests.** `TestReaderThatLocksItsTableWinsTheDeadlockWithAStep` in internal/engine/migration, as an expected failure.
