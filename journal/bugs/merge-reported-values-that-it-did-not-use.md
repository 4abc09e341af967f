# An early MERGE skipped a row that changed and changed back

Found by an independent model tester.

**Symptom.** `WHEN MATCHED AND state = 'idle'` skipped a row that was busy while the statement ran, and idle again at the commit. `WHEN NOT MATCHED` skipped one that was inserted and deleted.

**Cause.** The statement took its source from the view's entries, and reported those as the values that it had used. Its `ON` and `WHEN` clauses read the target's current rows, and lock none that they skip.

**Fix.** `MERGE` computes its source in its own snapshot, so the reported values are those that it tests. `UPDATE` and `DELETE` count the rows that they write, and were right.

**Cost.** Unmeasured. Each part of a `MERGE` evaluates its joins and groups again, for its own keys.

**Test.** `TestMergeIsStaleAfterARowChangesAndChangesBack`.
