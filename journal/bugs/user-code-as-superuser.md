# Users' functions ran as the superuser

Found by an independent model tester.

**Symptom.** A role that owned one schema made itself a superuser with a one-row UPDATE, through a cast or an index predicate. A range type's `subtype_diff` did the same in a rehearsal.

**Cause.** `lock_rows` planned queries on users' tables as SECURITY DEFINER, and the superuser owned the image tables that ANALYZE read. Reading found the same in `shadow`: its deletes from live tables and copies, its job tables' statistics, and a mirror function that its owner could make SECURITY INVOKER. An owner's index expression also passed the test of `session_user` in the service role's session.

**Fix.** Rows are locked as the proposal's role, or through a private copy of a function that the table's owner owns. Keys are parsed by input functions. The superuser's tables have no statistics for users' types. A copy is written only after a check that no code is attached to it. Only `pgland` has EXECUTE on the service functions. Checking a table's definition and then querying it as the superuser was rejected, because CREATE INDEX can come between the two.

**Cost.** A few catalog lookups in each fence, and a write of `pg_proc` if the role cannot lock the rows itself. Rows under `FORCE ROW LEVEL SECURITY` are not locked in advance, so the fence closes the gate. The time was not measured.

**Tests.** user_code_test.go in internal/engine/landing and internal/engine/shadow, and `TestEverySecurityDefinerFunctionIsReviewed` in internal/cluster/install.
