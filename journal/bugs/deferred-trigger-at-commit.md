# A proposal ran code at COMMIT

Found by an independent model tester.

**Symptom.** An agent whose rule allowed one row rewrote another table, called `setval` and changed a password. The report showed one row.

**Cause.** `run_deferred_triggers` repeated `SET CONSTRAINTS ALL IMMEDIATE` only while `captured_rows` grew. A trigger on a temporary table deferred itself again with an uncaptured write, so it fired at COMMIT. A check could leave such an event too.

**Fix.** The loop ends only after a pass that uses no command ID, which every write does. It runs again after the checks, where a write is refused. As a backstop, `reject_late_writes` follows the verdict, fires whatever is pending and fails on a write. A first version ran it after the whole swap, which widened the moment in which an interrupt stops the mirror, so `finish_swap` now follows it. Refusing `CREATE CONSTRAINT TRIGGER` was not enough, because a deferred foreign key of a temporary table can also run user code.

**Cost.** Two inserts and deletes in an unlogged table for each pass, and three passes in a fence. The time was not measured.

**Tests.** `TestTriggerThatDefersItselfThroughATemporaryTableIsRefused`, `TestCheckCannotDeferAWrite` and `TestWriteAfterTheVerdictAbortsTheTransaction` in internal/engine/landing.
