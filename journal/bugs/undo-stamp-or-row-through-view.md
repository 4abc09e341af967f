# An undo removed a stamp or a row that a trigger wrote through a view

An independent model tester found it.

**Symptom.** A trigger set `activated_at = now()` through a view with `WHERE activated_at IS NULL`, or inserted a tag on demand through a view. A customer's later row needed the value or the tag, and the undo removed it.

**Cause.** A view's filter was examined only for counters, and rows inserted on demand were looked up only under the table's name.

**Fix.** `addFilteredStampDerivation` makes a stamp derived if its view tests it. `canShareRowThroughView` follows inserts and their conditions through views. Both only add refusals.

**Cost.** A row that a trigger upserts through a view under a unique key of the written row needs the marked line deleted, unless it references that row, has a counter, or a trigger deletes it.

**Open, with no fix attempted.** The undo of a counter that a view renames, or of a timestamp copied through a view, is refused without a later write. Rules and `INSTEAD OF` triggers are not examined, so nothing proves them safe (`TestUndoRevertsAnUnprovenWriteThroughAView`).

**Tests.** `TestUndoIsRefusedIfALaterRowNeedsAWriteThroughAView` failed first. `TestUndoRevertsAStampOrAnInsertThroughAView` has undos that must still land.
