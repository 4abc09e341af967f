# Omitting a statement changed the result of a DO block

Found by an independent model tester, who compared scripts with psql.

**Symptom.** After an ignored `ANALYZE` or `SET`, `GET DIAGNOSTICS` returned the row count of the statement before it, not 0. A `COMMIT` inside a block with an `EXCEPTION` clause
succeeded, while PostgreSQL raises an error and runs the handler.

**Cause.** Each was replaced by `NULL`, which does neither.

**Fix.** Such a `COMMIT` makes the file invalid, because it can never succeed. So does a call there of one of the file's procedures that commits. A utility statement is replaced by an `EXECUTE` of a constant query without rows, which resets
`ROW_COUNT` and keeps `FOUND`. That happens only if some read of `ROW_COUNT` does not directly follow a statement that sets it, so other blocks get no dynamic SQL.

**Cost.** A file with such a `COMMIT` no longer lands. The time was not measured.

**Tests.** `TestCommitUnderAnExceptionClauseIsRejected` and `TestCallThatCommitsUnderAnExceptionClauseIsRejected` in `internal/sql/proposal`, and two scripts of `TestInnerCommitIsIgnoredOnlyIfItEndsNothing` in `internal/sql/proposal/scripttest`.
