# The event trigger's scan of a migration was quadratic

Found by an independent model tester, with a migration whose data had the word "alternative" 500 times.

**Symptom.** It took a minute with its locks held, and writes waited for 22 s.

**Cause.** Each occurrence of "alter" started a scan to the next semicolon.

**Fix.** A scan ends unless its first words are `ALTER TABLE` or `DROP INDEX`, and where those words recur. It costs nothing.

**Test.** `TestDataThatResemblesCommandsIsScannedOnce` in `internal/cluster/install`.
