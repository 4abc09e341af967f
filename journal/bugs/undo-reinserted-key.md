# An undo was refused after a key was deleted and inserted again

The undo's property test found it in its 1,903rd case.

**Symptom.** A landing deleted a parent and its child, and inserted the child's key again with the parent's unique value. The undo failed on a foreign key.

**Cause.** The delete and the insert of one key became one update, which had to come both before and after the parent's insert. The phases that resolve such a cycle followed only updates of a row.

**Fix.** The insert of a deleted key starts a new phase, if its phase has a cycle otherwise.

Failed attempt: always starting one. An independent model tester showed that the delete and the insert then lose a later write to the row, so that the undo is refused.

**Cost.** None.

**Test.** `TestUndoOrdersItsWritesAsConstraintsRequire` and `TestUndoUpdatesRowsInPlace` in `internal/generate/undo`.
