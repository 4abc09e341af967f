# `pgland undo` failed while an unrelated table was dropped

An independent model tester found it.

**Symptom.** The request returned 500 with "could not open relation".

**Cause.** It deparsed every conditional trigger. `pg_get_triggerdef` waits for the table's lock, and fails if the table is then gone.

**Fix.** It deparses only the triggers of the written tables.

**Cost.** None.

**Test.** `TestUndoDoesNotLockAnUnrelatedTable` in `internal/generate/undo`.
