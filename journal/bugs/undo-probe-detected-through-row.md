# An undo replaced a time whose trigger read it through the whole row

**Found by** reading the code, and reproduced by a test. A trigger set `paid_at` to the clock only if `to_jsonb(NEW)` showed that it was assigned. The undo took it for a modification time.

**Cause.** The probe assigns another time if the trigger does not name the column.

**Fix.** This was the rule's third bug, so it is an allowlist now: that assignment is made only if the trigger uses `NEW` as a whole for nothing but `RETURN NEW` and a comparison with `OLD`.

**Cost.** Beside a trigger that sets the time only if another column has changed, or that compares rows in another way, the undo of a delete or of an assigned `now()` needs `pgland:accept`.

**Tests.** `TestUndoRefusesATimeThatATriggerReplacesOnlyIfAssigned`.
