# An undo reset a value that a trigger maintains through a view

It was a lead from the code, which a test confirmed.

**Symptom.** A trigger raised a limited counter, a maximum or a flag through an updatable view. A customer's later row left the value unchanged. The undo then restored 0, although that row still counted.

**Cause.** Assignments were recorded under the view's name, so no trigger seemed to derive the table's column.

**Fix.** `canDeriveThroughView` follows the assigned column through the views to the table. Unless the assignment is a stamp or a counter that provably has no limit, only the triggers may restore it.

**Rejected.** Treating such a trigger like dynamic SQL, which would also refuse a plain counter without an inverse.

**Cost.** Without an inverse, the undo needs its marked line deleted for a value that is copied through a view. So it does for a counter whose view renames it or has a subquery or a user's function, or whose trigger reads either table or has `WHEN` or a handler.

**Not examined.** Views that a rule or an `INSTEAD OF` trigger makes writable.

**Tests.** `TestUndoIsRefusedIfACounterIsLimitedThroughAnUpdatableView` failed first. `TestUndoRevertsACounterOfAnUpdatableView` has undos that must still land.
