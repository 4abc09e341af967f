# An undo landed with wrong times, numbers and ledgers

An independent model tester found seven cases. Listing every exemption of the generator found five more.

**Symptom.** All checks passed, and the undo replaced an invoice's `paid_at` or a reinserted row's `created_at` by its own time, erased `password_changed_at` in another row, kept the proposal's own `now()`, left a change from `NULL` to 0 or of a large `real`, or left a credit in a declared ledger. The further cases were a soft delete, a `NaN`, a correction that fired an `UPDATE OF` trigger, a credit for another account, and a changed time in a row whose reference was restored.

**Cause and fix.**

| Exemption | Now |
| --- | --- |
| Any time that the undo set to its clock | Only if the landing's trigger did so in that row and column, or a probe shows a modification time |
| A time of the landing that the undo kept | Only for a modification time in a row that the undo does not write |
| The proposal's own `now()` | Only for a modification time |
| A whole time column of a keyless table, if one row had the clock | Only for a modification time, or if every row has a new time from both |
| Times of a row whose reference is restored | Only modification times |
| Numbers with equal differences, with `NULL` as 0 and floats rounded | Finite numbers with all their digits |
| One `SET` list for all rows | One statement for each set of columns, if the table has an `UPDATE OF` trigger. Nothing else can observe the difference. |
| All writes to a declared audit table | Both must write it, and its numbers must cancel or repeat |
| A row that a trigger inserted and left with zeros | Kept: an upserted counter needs it |
| Sums of a keyless table's trigger-written numbers | Kept, among rows that are equal in every other column |

The probe is an update of one row that is rolled back. A reinserted row cannot show whether a trigger sets its time always or keeps the inserted one, because both give `now()`.

Failed attempt: accepting a date that the probe had shown in another row. A conditional trigger set it there, and not in the undone row. A value must now also change in the undo.

**Cost.** These need `pgland:accept` now: a time that only the landing's trigger sets, such as `last_comment_at`; a date that a trigger sets, on the day of the landing; a float counter whose sums are rounded; a counter that began as `NULL`; an audit table that the role cannot read, or with other numbers, such as a transaction ID. The probe's time was not measured.

**Test.** `times_test.go` and `numbers_test.go` in `internal/generate/undo`.
