# An undo cleared a stamp that an IF tested

It remained as an expected failure from `bugs/undo-stamp-or-row-through-view.md`.

**Symptom.** A trigger set `updated_at = now()` only if an earlier query found it NULL. A later bid left it unchanged, and the undo of the first bid cleared it.

**Cause.** Only the filter of the `UPDATE` and of its view was examined for a stamp.

**Fix.** `canSkipStamp` applies the dependency search for counters to stamps, so it follows conditions, variables, `FOUND`, views and functions. For a stamp, a NULL test of a copy counts as a read. A first version still cleared a stamp under `IF (SELECT count(*) FROM bids ...) = 1`, so a read of the trigger's table counts too. It only adds refusals.

**Cost.** The undo restores such a stamp only if its triggers do, or if a foreign key shows that no other row needs it. Otherwise it needs its marked line deleted, even if the condition that reads the stamp or the trigger's table controls another statement.

**Not examined.** A stamp whose condition reads only something else, such as a flag that another trigger derives from it. The search does not cover those.

**Test.** `TestUndoKeepsAStampThatAnotherStatementTests` fails without the fix, and also has undos that must still land.
