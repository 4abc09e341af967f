# Three constant branches counted as uses of the old value

Found by an independent model tester.

## How it showed

A constant replaced a customer's value from a function whose `OUT` parameter comes first, from a `RETURN` after a loop that did not run,
and from a `CASE` on a field beside a subscript write.

## Cause

Arguments were matched only up to the first `OUT` parameter. `EXIT WHEN` marked the whole body as dependent. `recordWholeAssignment` took a field test for a use of the whole value.

## Fix

Arguments are matched with a function's input parameters, `EXIT WHEN` marks only the branch around its outermost loop, and a field test counts as partial. No attempt failed.

## Cost

These writes are now compared with the rehearsal.

## Test

`TestOverwriteRuleCoversLeadingOutputAndSkippedLoop` and `TestOverwriteRuleCoversFieldTestInCaseBesideSubscriptWrite` in internal/engine/execution.
