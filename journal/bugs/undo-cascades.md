# An undo deleted or cleared customers' rows

Found by independent model testers.

**Symptom.** All checks passed, but a cascade from a replaced parent deleted later orders, and the undo of a key change set later references to NULL. The undo of an update of a keyless row deleted its children, reset a later column and fired insert triggers.

**Cause.** The checks looked for the conflicts that the generator could think of, and never at what the undo had written. A keyless update was reverted as a delete and an insert.

**Fix.** The check `nothing_else_changed` applies the inverse of the landing to the undo's old rows and compares the result with its new rows, as multisets. `pgland:target` directives refuse a write to any other table. A keyless row is updated in place, by its tuple ID.

Rejected: a check that lists the written tables with a function. The planner of a landing may run a check before the statements on which it does not seem to depend, and the list depends on all of them.

**Cost.** One more check on the row images of each table. An undo whose triggers write a table that the landing did not, such as an archive of deleted rows, is refused until its author adds a `target` line.

**Test.** `TestUndoIsRefusedIfItWritesMoreThanTheInverse`, `TestUndoUpdatesRowsInPlace` and `TestUndoBesideTriggersAndCascadesLandsOnlyTheInverse` in `internal/generate/undo`.
