# A series that rebuilt rows could restore a deleted one

**Found by** reading the code.

**Symptom.** A series deleted each account's rollup and inserted a new one with a `serial` key. If a customer had deleted a rollup since the rehearsal, its part inserted it again.

**Cause.** An atomic landing of such a file must delete as many rows as its rehearsal did. The rehearsal has no such count for a range of keys, so a part skipped that test.

**Fix.** The rehearsal refuses the series with `overwrite`, and prints the directive that allows it. A rebuild that repeats the unique keys is compared row by row, as before.

**Failed attempts.** None was built. The key of each deleted row would give each part its count, but that evidence has no bound. The change feed cannot say, after a change of leader, that nobody else has removed a row.

**Cost.** Such a series needs the directive even if no customer ever deletes from that table.

**Test.** `TestSeriesThatRebuildsRowsUnderOtherKeysNeedsTheDirective` in internal/engine/series.
