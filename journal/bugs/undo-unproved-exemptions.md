# An undo landed with wrong times, numbers and ledgers

An independent model tester found seven cases. Listing every exemption of the generator found five more.

**Symptom.** All checks passed, and the undo replaced an invoice's `paid_at` or a reinserted row's `created_at` by its own time, erased `password_changed_at` in another row, kept the proposal's own `now()`, left a change from `NULL` to 0 or of a large `real`, or left a credit in a declared ledger. The further cases were a soft delete, a `NaN`, a correction that fired an `UPDATE OF` trigger, a credit for another account, and a changed time in a row whose reference was restored.

**Cause and fix.**

| Exemption | Now |
| --- | --- |
| Any time that the undo set to its clock | Only if the landing's trigger did so in that row and column, or it is a modification time |
| A time of the landing that the undo kept | Only for a modification time, or if an update that changed nothing set it |
| The proposal's own `now()` | Only for a modification time, or if a trigger replaces the time that the undo assigns |
| A whole time column of a keyless table, if one row had the clock | Only for a modification time, or if every row has a new time from both |
| Times of a row whose reference is restored | Only modification times |
| Numbers with equal differences, with `NULL` as 0 and floats rounded | Finite numbers with all their digits |
| One `SET` list for all rows | One statement for each set of columns, if the table has an `UPDATE OF` trigger. Nothing else can observe the difference. |
| All writes to a declared audit table | Both must write it, its earlier rows stay, and its numbers must cancel or repeat |
| A row that a trigger inserted and left with zeros | Kept: an upserted counter needs it |
| Sums of a keyless table's trigger-written numbers | Kept, among rows that are equal in every other column |

A modification time is one whose unconditional trigger ends with `NEW.column := now(); RETURN NEW;`, or one that a rolled-back update of that very row sets. The first is a test of syntax, because no value can show it: after an insert has set `now()`, a trigger that sets it again and one that keeps it give the same row. The check verifies the trigger's hash.

Failed attempts, which a second tester broke:

- Probing one arbitrary row for the whole table. A row with `NULL` or a draft exempted every `created_at`, the probe waited for an unrelated lock, and it failed without another row.
- Comparing an audit table's numbers as sets, outside unique indexes. Three credits of 100 equalled one.
- One correction for each column beside an `UPDATE OF` trigger. That violated a check of two counters. There is now one for each combination of listed columns.

The tester later found two more cases:

- A later `BEFORE` trigger kept the time that the clock trigger had set, and a reinserted row got the undo's time. The column is now probed unless the tokens of each later trigger show that it cannot assign it. Counting every later trigger failed: `updated_at` beside an unrelated trigger needed an edit.
- A trigger replaced only an assigned time, so the undo of `SET signed_at = now()` restored nothing. If a trigger reads the column, only a probe that leaves the value unchanged exempts it. A trigger that detects the assignment through the whole row, as with `to_jsonb(NEW)`, is not recognized.

**Cost.** These need `pgland:accept` now: a time that only the landing's trigger sets, such as `last_comment_at`; a float counter whose sums are rounded; a counter that began as `NULL`; a conditional trigger's date on the day of the landing, or its time in a row that it also sets on insert; an audit table that the role cannot read, or with other numbers, such as an old and a new amount. A probe updates each of its rows up to twice more, which was not timed.

**Test.** `times_test.go` and `numbers_test.go` in `internal/generate/undo`.

With each exemption put back in turn, `TestUndoWithoutAnEditRevertsWhatTriggersWrote` found its wrong result (seed 41):

| Exemption | Cases before the failure |
| --- | --- |
| The undo's time in a cleared `paid_at`, and in a reinserted `created_at` | 39 and 86 |
| The proposal's own `now()` | 112 |
| One `SET` list, with any new time exempt | 19 |
| A keyless table's time column, without the test for ambiguous sums | 29 |
| `NULL` as 0, and rounded floats | 13 and 100 |
| A declared ledger | 32 |

Putting back only the `SET` list, or only the keyless exemption, gave no failure in the several minutes that each ran. A second check covers each.
