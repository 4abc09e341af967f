# A promised undo was unusable

Found by independent model testers.

**Symptom.** Without any later write, an undo was refused by a partial index or an identity column, or its file exceeded 1 MiB. After a move between partitions, any later write refused it. No report warned that row security prevents it.

**Cause.** The order of statements knew only plain unique indexes, and each step of a chain was a statement of the file. A move is captured as a delete and an insert.

**Fix.** Updates of columns in other unique indexes and in exclusion constraints are reverted in the opposite order of the landing. A long chain is a loop. A row whose identity column changed is deleted and inserted. A move is paired again. `Build` parses its file, and the report warns about tables that the role cannot read.

**Cost.** If more than 100 such updates depend on their order within one statement, the constraint still refuses the undo.

**Test.** `TestUndoOrdersItsWritesAsConstraintsRequire` and `TestUndoUpdatesRowsInPlace` in `internal/generate/undo`.
