# A subquery that plain SQL skips refused a valid proposal

**Found by** an independent model tester.

`SET email = coalesce(email, (SELECT ...))` was refused with `sql_error` after a customer had given the subquery a second row, for a user who had an email. The rewritten statement evaluates each subquery for every row, and `shadow` reported its error as the file's.

**Fix.** If a step has a subquery under `CASE`, `COALESCE`, `AND`, `OR`, `NOT` or a filtered aggregate, its errors decline `shadow`, except for the violation of a table's constraint. A plan that runs the SQL unchanged then decides.

**Rejected.** A lazy evaluation would need each enclosing condition in the operator tree, whose expressions have no structure.

**Test.** `TestErrorOfAConditionalSubqueryIsNotTheProposals`.

**Cost.** If such a change is too slow to land in place, it is still refused, but with `unsupported` and the error's text. So is one whose error is real.
