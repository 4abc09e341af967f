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

## Limits

Each argument still counts as read in a body with a loop, an exception handler or hidden assignments, in one that returns through `OUT` parameters, and in another language.

## Cost

Such a write is now recorded and compared by value. An amount that passes through such a function, as through a `CASE` without `ELSE`, is no longer a transfer.

## Test

`TestOverwriteRuleNeedsArgumentInEachResult` in internal/execution.
