# pg_write_all_data could become a superuser

Found by an independent model tester.

**Symptom.** Such a login registered its own execution, ran code as the superuser through `lock_rows`, and forged a token and an audit event. The login `pgland` could register an execution too.

**Cause.** Only grants protected pgland's tables, and `require_secret` trusted any row of `pgland.executions`.

**Fix.** A statement trigger on each table admits only superusers and `pgland`, which has lost INSERT and UPDATE on the tables of executions. `require_secret` needs a runner's session. Row security was rejected, because it would make dumps fail.

**Cost.** One more trigger call for each statement on pgland's tables, including each captured row. The time was not measured.

**Tests.** `TestWriterOfAllDataCannotWriteOwnTables` and `TestServiceRoleCannotRegisterAnExecution` in internal/cluster/install.
