# `setval` on the sequence of a new table was ignored or refused

Found by an independent model tester.

**Symptom.** Rows of a backup table got the keys 1 and 2 instead of 1001 and 1002. With a temporary table, the landing was refused with `drift`.

**Cause.** The analysis does not know the serial columns of a table that the file creates, so the call was deferred. The pending change was named with `pg_temp_N`, which differs between sessions.

**Fix.** A sequence that the transaction has created moves at once, and is no pending change.

**Cost.** A call that cannot be exact, such as a backward one, is refused.

**Test.** The scripts on a new and a temporary table in internal/sql/proposal/scripttest/testdata/sequences.sql.
