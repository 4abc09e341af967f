# Landed statements escaped PostgreSQL's statement log

Found by an independent model tester, and by reading the code.

**Symptom.** Under `log_statement = mod`, a rewritten or staged `UPDATE` left no line. A proposal with computed SQL left none under any setting, or pgaudit.

**Cause.** PostgreSQL classifies `WITH ... SELECT` as a read. `set_plan_dumps` suppresses the level LOG.

**Fix.** Each attempt logs the file's statements before its fence. With pgaudit, the log is not suppressed. Raising the setting to `all` was rejected, because it logs pgland's secrets and rows as parameters.

**Cost.** A statement that lands as written is logged twice. With pgaudit, the log gets the parse trees of proposals with computed SQL. pgaudit itself was not run: the test uses its setting and `RAISE LOG`.

**Tests.** `TestStatementLogHasStagedAndDynamicStatements` in test.
