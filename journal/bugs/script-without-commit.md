# A dry run landed

Found by independent model testers.

**Symptom.** A script with `BEGIN`, a `DELETE` and then `\quit` or a commented `COMMIT` deleted its rows for good.

**Cause.** `BEGIN` and `COMMIT` were dropped one by one, and never matched.

**Fix.** A transaction that is open at the end of the file is an error.

The first fix missed `\set AUTOCOMMIT off`, which a second tester found. A third found that an ignored statement, such as `SET lock_timeout`, begins that transaction too.

**Cost.** A file that relied on this needs a `COMMIT`.

**Test.** `TestScriptThatPsqlWouldRunDifferentlyIsRejected` in `internal/sql/proposal`.
