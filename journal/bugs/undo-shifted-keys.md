# An undo of key changes left a later write on another row

An independent model tester found it.

**Symptom.** A landing shifted the keys of rows that were otherwise equal, and a customer then wrote one of them. After the undo, that write was on a neighbouring row.

**Cause.** Versions of a row are linked by their text. The updates from 2 to 3 and from 1 to 2 were taken for one row that went from 1 to 3.

**Fix.** A direct write to a version that only a later direct key change or insert creates belongs to another row.

A second tester found the case with an insert: `SET id = 9 WHERE id = 1` and an equal new row 1 were taken for one inserted row 9.

With a deferrable key, the update from 1 to 2 can come first. The stored rows are then those of one row that was updated twice, so `pgland undo` refuses the landing and names the key.

**Cost.** That refusal does not depend on a later write. It also applies to a block or a function that changes a row's deferrable key and writes the row again. The time is not measured.

**Test.** `TestUndoUpdatesRowsInPlace`, `TestUndoDistinguishesARowWithAChangedKeyFromAnEqualInsertedRow` and `TestUndoRefusesOnlyEqualRowsUnderADeferrableKey` in `internal/generate/undo`.
