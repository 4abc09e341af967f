# The event triggers rejected valid commands

Found by an independent model tester, who compared commands with and without pgland.

**Symptom.** `REINDEX` failed in a read-only transaction. After `REVOKE SELECT ON pg_proc FROM PUBLIC`, every `ALTER TABLE` failed.

**Cause.** The trigger inserted a row for each command, and read function bodies as the command's user.

**Fix.** A read-only `REINDEX` is not recorded. Function bodies are read only for a nested command, by a `SECURITY DEFINER` function. For a user from whom they are hidden, it returns only the commands of functions that the user could run.

**Cost.** Not measured.

**Tests.** `TestReindexWorksInAReadOnlyTransaction`, `TestTablesCanBeAlteredWhileFunctionBodiesAreHidden` and `TestSQLFunctionCanSetUnloggedWhileFunctionBodiesAreHidden` in `internal/cluster/install`.
