# A function's constant branch replaced a customer's value

Found by an independent model tester.

## How it showed

`SET balance = pick(balance, status = 'x')` landed over a customer's balance, where `pick` returns `CASE WHEN $2 THEN $1 ELSE 105 END`.
The same `CASE` in the statement itself was refused.

## Cause

Every argument of a call counted as read.

## Fix

`listIndependentResults` follows a parameter through the body's assignments and conditions. An argument is no read if some result neither uses it nor
follows a test of it. If those results are all literals, only they count as overwrites, so the relative branch still passes in a customer's new row.
A function that returns a truth value is left alone outside `SET`: its constant `false` rejects the row.

## Second fix

Tests confirmed the same overwrite with a loop, a handler, an `OUT` parameter and an immutable function in another language. A volatile one in another language was already refused.
Bodies with loops and handlers are now followed in text order, and so is a single output parameter. A variable that is assigned without a fragment counts as dependent.
The first version refused a loop with `EXIT WHEN` on the argument, and a `RETURN` after a test of it. Such a test now makes all later values dependent.

## Limits

An argument still counts as read in another language, beside `ALIAS`, with several output parameters, and if the constant comes from `EXECUTE ... INTO` or an earlier iteration.
`TestOverwriteRuleMissesConstantResultOfUnfollowedBody` has these expected failures. Its other language is a second name for the handler of PL/pgSQL.
By the code, a test of a loop counter or of a fetched value also counts as one of the argument.

## Cost

Such a write is now recorded and compared by value. An amount that passes through such a function, as through a `CASE` without `ELSE`, is no longer a transfer.
A handler that returns a constant is such a branch.

## Test

`TestOverwriteRuleNeedsArgumentInEachResult` in internal/engine/execution.
All cases of `TestOverwriteRuleCoversConstantResultOfEachBody` failed without the second fix. `TestOverwriteRulePassesOldValueOnAllPaths` has valid bodies.
