# Every write failed where views are restricted

**Found by** an independent model tester, before any release had the fault. With `restrict_nonsystem_relation_kind = view`, each write got `55000`.

**Cause.** The fix for a database-wide `VACUUM FULL` takes the gate's ticket on a view.

**Fix.** Such a session takes it on the table, as one with `session_replication_role = replica` does.

**Cost.** One more `current_setting` in each write transaction while the gate is armed. Not measured. A database-wide `VACUUM FULL` still waits for such a session.

**Tests.** `TestWriterPassesTheGateIfViewsAreRestricted`.
