# An undo reset a counter whose limit was computed from the whole row

It remained as an expected failure from `bugs/undo-row-function-limit.md`.

**Symptom.** A trigger set `NEW.is_open := to_jsonb(NEW) @> '{"taken": 0}'`, and another counted signups only while `is_open` was true. The undo reset the counter although a later signup remained.

**Cause.** A trigger counted as a reader of the counter only if it named the column.

**Fix.** `triggerReadsWholeRow` counts a use of the whole row too, except for returning it or comparing `OLD` with `NEW`. It only adds refusals.

**Cost.** Every column that such a trigger assigns counts as derived from the counter. If the increment's condition reads one, or it writes through a view, an undo without an inverse trigger needs its marked line deleted.

**Tests.** `TestUndoIsRefusedIfAFlagFromAJSONRowLimitsACounter` fails without the fix. `TestUndoRevertsACounterBesideAReadOfTheWholeRow` has undos that must still land.
