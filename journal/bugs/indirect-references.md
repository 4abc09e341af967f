# Indirect spellings passed the file's rules

**Found by** an independent model tester, who saw no harm: `SELECT (1::bigint).pg_advisory_lock`, `pgland.tokens%ROWTYPE` and `SET search_path = pgland` landed.

**Cause.** The parser examined only function calls, table names and casts.

**Fix.** It also examines attribute notation, the types of variables, and a constant `search_path`. These rules only give an early error. Privileges, and the reset of the session, are what enforce them.

**Cost.** A qualified column that has the name of an advisory lock function is rejected.

**Test.** `internal/sql/proposal/indirect_references_test.go`.
