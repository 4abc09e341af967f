# An undo deleted a customer's value in a row that a trigger had inserted

Found by an independent model tester.

**Symptom.** A trigger inserted a profile for a landed user. After `ADD COLUMN bio` and a customer's write to it, the undo's trigger deleted the profile, and all checks passed.

**Cause.** The check of added columns covered only the rows that the proposal itself had inserted.

**Fix.** It covers triggers' rows too. A keyed row that the undo keeps, such as a counter, passes.

**Cost.** One more join in such an undo, which was not timed.

**Test.** Two cases of `TestUndoKeepsAWriteToAnAddedColumn` failed first.

The tester then showed that a rewrite removes the added default from the catalog, so a customer's `NULL` passed for the initial value. The undo of an insert is now refused if its table got a column and was rewritten, whatever the value.
Testing for a default would miss one that was dropped, as Django does. That case failed first too.
