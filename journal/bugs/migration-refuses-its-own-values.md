# A migration refused to replace its own generated values (partly open)

**Found by** reading the code.

**Symptom.** One data change set `code = gen_random_uuid()`, and a later one set a constant in one of those rows. The migration stopped halfway with `overwrite`.

**Cause.** The later change compared the row with the rehearsal's random value.

**Fix.** Its landing reads the stored rows of the earlier changes. A value that one of them has written may be replaced, if the value before it was absent, `NULL`, the rehearsal's, or another such value. So a customer's amount that an earlier increment has kept is still protected.

**Failed attempts.** The first fix still counted the delete of such a row with a random key as unrehearsed, if the change also inserted into its table, as an independent model tester found. Two others were not built. The values of the part's own rehearsal would include customers' writes since the earlier part. A refusal in the rehearsal needs to know the generated cells, which a second execution does not show for `now()`.

**Cost.** Each later data change reads up to 100,000 stored rows of each earlier one, which was not measured. A larger earlier change stores no rows, so the bug remains there.

**Test.** `TestMigrationReplacesItsOwnGeneratedValues` in test.
