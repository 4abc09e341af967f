# An optional argument replaced a customer's value

Found by an independent model tester.

## How it showed

A procedure with `IF p_limit IS NULL THEN p_limit := r.credit_limit; END IF; UPDATE ... SET credit_limit = p_limit` was called with a constant.
It replaced a limit that a customer had changed after the rehearsal.

## Cause

A variable has the reads that all of its possible assignments have. An argument without a read was not listed as an assignment, so the conditional one seemed to be the only one.

## Fix

Each parameter starts with an assignment without reads, and keeps its argument's constants after a conditional assignment.
A local variable whose only assignment is under an `IF` has its reads only inside that `IF`.

## Second fix

Tests confirmed that nested or several branches hid the initial NULL of a variable. `isAssignedOnAllPaths` now requires an assignment or a jump for each outcome of `IF` and `CASE`.

## Limits

The body of a loop or of a block with a handler still counts as run. `TestOverwriteRuleMissesVariableOfALoopWithoutIterations` is an expected failure.

## Cost

Such a write is now recorded and compared by value. So is one whose parameter gets the old value in both branches of an `IF`.
So is one whose `IF` and `ELSIF` cover all values without an `ELSE`.

## Test

`TestOverwriteRuleCoversOptionalArguments` in internal/engine/execution.
Both cases of `TestOverwriteRuleCoversUnassignedVariable` failed without the second fix.
