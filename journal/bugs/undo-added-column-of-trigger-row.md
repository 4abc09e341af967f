# An undo deleted a customer's value in a row that a trigger had inserted

Found by an independent model tester.

**Symptom.** A trigger inserted a profile for a landed user. After `ADD COLUMN bio` and a customer's write to it, the undo's trigger deleted the profile, and all checks passed.

**Cause.** The check of added columns covered only the rows that the proposal itself had inserted.

**Fix.** It covers triggers' rows too. A keyed row that the undo keeps, such as a counter, passes.

**Cost.** One more join in such an undo, which was not timed.

**Test.** Two cases of `TestUndoKeepsAWriteToAnAddedColumn` failed first.
