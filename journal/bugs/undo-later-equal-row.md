# A second undo deleted a customer's equal row

An independent model tester found it.

**Symptom.** In a table without a key, an undo deleted a landing's row, a customer inserted an equal one, and a second undo deleted that too.

**Cause.** The search for the landing's rows had no upper bound on `xmin`.

**Fix.** It excludes rows that were written after the landing's confirmation, except those that the undo's own cascades and triggers wrote.

Not fixed: a table that was rewritten or got a column before `pgland undo` gets no bound, because the landing's own row can then have a later `xmin`. With the bound, a first undo was refused after a write to an added column. Nor does a landing that used `shadow` or schema version 28. An equal row whose transaction began after the undo's first write also passes.

**Cost.** A first undo is refused until its author deletes the marked line if the row was written again with the same values, as by the undo of a later landing.

**Test.** `TestSecondUndoKeepsALaterEqualRow` in `internal/generate/undo`, with an expected failure for the rewrite.
