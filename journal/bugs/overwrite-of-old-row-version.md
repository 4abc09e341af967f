# A constant replaced an old row version that the rehearsal had not seen

Found by an independent model tester.

## How it showed

With `allow_old_data`, after a `shadow` swap, and after a table was renamed, a constant replaced a value that the rehearsal did not report.

## Cause

A row whose `xmin` preceded the submission was exempt, even if the rehearsal had another value for it.

## Fix

A row with a counterpart in the rehearsal is always compared. For the others, the catalog rows of the table, its ancestors and their schemas must be
as old as the row. A rehearsal that may use old data clears the transaction ID.

## Failed attempts

None.

## Cost

In those cases, a constant is refused in a row that began to match through the time alone. With `allow_old_data`, a first rehearsal makes one more commit.

## Test

`TestOverwriteRuleDistrustsOldRowVersions` in internal/engine/landing, and `TestRehearsalOnOldDataSeesTheAuthorsLandingsAndTheSchema` in test.
