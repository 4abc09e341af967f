# The guards of the staged time missed periods

Found by an independent model tester. **It is partly open.**

**Symptom.** Under `shadow`, a history row ended before it began if the period was text, a number or nested JSON, had whole seconds, or was stored beside a random value.

**Cause.** The guards read only timestamp columns and the first level of a JSON object. They took every time at whole seconds from `now()` for a deadline, and every column beside a generated value for a clock reading.

**Fix.** They parse ISO text and epoch numbers, and descend into JSON. The two exemptions apply only to a change that adds to `now()` or reads the clock.

**A failed attempt.** Descending into every member would decline the usual audit of differences, `{"updated_at": [old, new]}`. Members with the name of a column of the changed row are therefore skipped.

**A regression.** A later tester found that a column with a nondeterministic collation failed the parser's regular expression. The text is now parsed under `C`.

**Cost.** A text or number column with the name of a time is parsed for each written row. That time was not measured.

**Tests.** `TestStagedTimeIsNotStoredBesideALaterTimeOfItsRow`. `TestPeriodBesideAClockReadingIsNotInverted` is an expected failure.

## `updated_at` before `created_at`

This stays open, and so does the refusal under `CHECK (updated_at >= created_at)`. A landing has one `now()`, which every staged row needs, and it changes each row that was committed before its fence. So a row that is inserted between the two has a later `created_at`. These options were rejected without being built:

| Option | Why not |
| --- | --- |
| Decline or restart at such a row | One insert during staging suffices, so no backfill of a growing table with an `updated_at` trigger would land. |
| Give a repaired row a later time | The landing would have several values of `now()`, which no execution of the file has. Checks, audit rows and the mirror compare them. |
| Stage with a future time | The fence must span that instant, so each staging would get one fence of 50 ms. |
| Leave such a row unchanged | The change would miss a committed row. `AND created_at <= now()` says so explicitly, and lands. |
