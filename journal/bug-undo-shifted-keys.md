# An undo of key changes left a later write on another row

An independent model tester found it.

**Symptom.** A landing shifted the keys of rows that were otherwise equal, and a customer then wrote one of them. After the undo, that write was on a neighbouring row.

**Cause.** Versions of a row are linked by their text. The updates from 2 to 3 and from 1 to 2 were taken for one row that went from 1 to 3.

**Fix.** A direct write to a version that only a later direct key change creates belongs to another row.

Not fixed: with a deferrable key, the update from 1 to 2 can come first. The stored rows are then those of one row that was updated twice.

**Cost.** Not measured.

**Test.** `TestUndoUpdatesRowsInPlace` in `internal/undo`.
