# The event triggers rejected valid commands

Found by an independent model tester, who compared commands with and without pgland.

**Symptom.** `REINDEX` failed in a read-only transaction. After `REVOKE SELECT ON pg_proc FROM PUBLIC`, every `ALTER TABLE` failed.

**Cause.** The trigger inserted a row for each command, and read function bodies as the command's user.

**Fix.** A read-only `REINDEX` is not recorded. Function bodies are read only for a nested command, and only if the user may.

**Cost.** For such a user, `SET UNLOGGED` inside a SQL-language function still fails, because the table stays published.

**Tests.** `TestReindexWorksInAReadOnlyTransaction` and `TestTablesCanBeAlteredWhileFunctionBodiesAreHidden` in `internal/install`.
