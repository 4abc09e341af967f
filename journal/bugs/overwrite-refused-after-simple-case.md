# A relative update after a simple CASE was refused

Found by an independent model tester.

## How it showed

Each branch of `CASE r.currency WHEN ... END CASE` set a variable from the old value. Its write was refused after a customer inserted a row.

## Cause

The operand has only the outcome true, but `coversAllOutcomes` also required false.

## Fix

`isAssignedOnAllPaths` ignores the outcome of the operand. No attempt failed.

## Limits

`TestOverwriteRuleRefusesUnprovenUpdatesOfNewRow` has four other refusals as expected failures. No fix was tried, because each needs a new proof.
The new test also found that a variable which only one branch assigns can write `NULL` over a customer's value, with or without this fix.
That was fixed later: see bugs/overwrite-after-skipped-assignment.md.

## Cost

None.

## Test

`TestOverwriteRuleFollowsAllBranchesOfSimpleCase` in internal/engine/execution.
