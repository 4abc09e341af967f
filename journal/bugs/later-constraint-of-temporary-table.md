# `shadow` applied a temporary table's primary key too early

**Found by** an independent model tester.

**Symptom.** A file filled a temporary table, deleted its rows with a NULL key, and added a primary key. After a customer inserted such a source row, `shadow` refused with `sql_error`, although plain SQL succeeds.

**Cause.** The staged rows of a temporary table have one definition, which was the last one.

**Fix.** If a statement may have changed those rows before the constraint, the definition stays. A guard looks for NULL at the constraint's position and after each later write, as for a unique index. If it finds one, `shadow` declines.

**Failed attempts.** None.

**Test.** `TestLaterPrimaryKeyOfATemporaryTableAppliesOnlyToLaterRows`, which failed before.

**Cost.** One more query in each batch of such a file, which is not measured.
