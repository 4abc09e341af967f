# One key had two texts, so statements ran out of order or twice

Found by an independent model tester.

**Symptom.** With a `timestamptz` in the primary key and a `TimeZone` other than UTC, a landing ran the second `UPDATE` before the first on one row. The test of the fix also showed rows that were updated twice, and the same for `bytea_output`, `IntervalStyle`, arrays, and a `numeric` key that a customer rewrote from 1 to 1.0.

**Cause.** A divided statement assigns each row to a phase by the text of its key. The capture printed keys under fixed settings, and a view under the session's.

**Fix.** Views print `timestamptz` and `bytea` as the capture and the change feed do. A table whose key has a type outside a list with one text for each value is no anchor, so statements on it are neither aligned nor divided without a view.

**Cost.** A slow statement on a table with such a key, for example `citext`, `interval` or `numeric` without a scale, postpones only the rows whose values change in its view. It was not measured.

**Tests.** `TestDividedStatementsIdentifyARowByItsKeyValue` in internal/engine/landing.
