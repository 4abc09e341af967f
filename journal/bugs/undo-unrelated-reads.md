# The undo of a counter was refused for an unrelated read

An independent model tester found it.

**Symptom.** The undo of a counter without a limit was refused if its trigger read a view, a generated column, or another table's column of the same name.

**Cause.** The search for a limit took each of these for a read of the counter.

**Fix.** A generated column counts only if `pg_depend` shows that it is computed from the counter. A reference does not count if its qualifier, or the `FROM` clause of its subquery, resolves it to another relation. A view counts if its filter or a column that the statement uses depends on the counter, or if it reads the trigger's table or another table that the trigger writes.

Rejected: loading all views with the schema. `pg_get_viewdef` locks a view's tables, so an unrelated migration would block an undo.

**Cost.** One more query for each level of views that the written tables' triggers read. A record that holds a whole row of a view with the counter still counts as a read of it. The time is not measured.

**Test.** `TestUndoRevertsACounterBesideAnUnrelatedRead` in `internal/generate/undo`. Before the fix, 8 of its 14 cases were refused.
