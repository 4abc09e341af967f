# A landing refilled a value that a customer had cleared

Found by an independent model tester.

## How it showed

A customer reopened a ticket and cleared its assignee, or cleared it and changed the key. `SET assignee = 'team_b'` replaced that `NULL`. A removed JSON key came back in the same way,
and a migration's backfill replaced an explicit value that equalled the added column's default.

## Cause

The rule took a `NULL`, an absent key or an added default in any row that the rehearsal had not written for a value that nobody had chosen. The property test's oracle had the same exemption.

## Fix

The rehearsal searches the other rows of the table. A `NULL` or a JSON key is filled only if no row had one. The exemption for an added default is removed, because no row shows whether its value was explicit.
`IS NULL` in a top-level condition is consent also where a `BEFORE` trigger can assign the column. The oracle was corrected first, and its customers change keys, clear values and delete rows.

## Failed attempts

None. Telling an inserted row from an updated one would need every commit since the rehearsal, which the change feed does not keep across leaders.

## Cost

The search reads up to 100,000 rows plus ten for each write, and only if every rehearsed row lacked the value. Its time was not measured. A backfill of a partly filled column, or of one with a default, needs its old value in `WHERE` once customers insert rows.

## Test

`cleared_values.txtar` of `TestCases` in internal/engine/overwrite, the property tests `TestOverwriteGuarantee...`, and `TestMigrationLandsSeveralDataChangesBesideNewRows` in test.
