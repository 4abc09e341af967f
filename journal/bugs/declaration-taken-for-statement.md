# A declaration was taken for a statement

**Found by** an independent model tester: a valid block with `DECLARE ...; notify boolean;` was rejected as `NOTIFY`.

**Cause.** Every token after a semicolon counted as the start of a statement. The translation had the same mistake, and replaced the declaration `lock boolean` by `NULL`.

**Fix.** `findStatementStarts` skips declarations and the label after `END LOOP`, for all three of its callers.

**Cost.** None.

**Test.** `TestDeclarationOrLabelIsNotTakenForAStatement`.
