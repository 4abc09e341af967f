# The undo of a DELETE without a key was refused beside unrelated inserts

An independent model tester found this regression of [the check for a second undo](undo-repeated-without-key.md).

**Symptom.** The undo of 6 rows in a table of 600,000 without an index was refused for `contention` beside 300 unrelated inserts a second.

**Cause.** The check scans the table and reads `xmin`, so it has no view. Its only filter was a join with a temporary table, and every insert counted as a conflict.

**Fix.** The query also lists the deleted values of each integer, string, UUID, date and timestamp column as literals. Only a write that matches them conflicts.

**Cost.** Up to 32 KiB of the file for each column. A column with more, or with an invisible character, gets no list. If no column has a selective list, the refusal remains possible until the author adds an index or deletes that query.

**Test.** `TestUndoOfADeleteWithoutAKeyIgnoresUnrelatedInserts` in `test`.
