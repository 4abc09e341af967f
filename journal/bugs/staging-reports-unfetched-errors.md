# `shadow` refused a proposal for an error that plain SQL does not raise

Found by reading the tests.

**Symptom.** A division by zero in an unfetched row of a `WITH` query, or in the argument of `max` for an excluded row, was the verdict.

**Cause.** Staging evaluates such a query or argument for all rows, and took its error for the file's.

**Fix.** An error in such a statement declines the strategy, as [for a conditional subquery](staged-subquery-error.md), and a plan that runs the SQL unchanged decides. A violated table constraint is still the file's error.

**Cost.** A change that is too slow to land in place is refused with `unsupported` and the error's text, also if the error is real.

**Tests.** `TestErrorInAnUnfetchedRowOfAMaterializedQueryIsNotTheProposals`, `TestErrorInAnExcludedRowOfAQueryBesideAWriteIsNotTheProposals` and `TestErrorInAnExcludedArgumentOfAnExtremumIsNotTheProposals` in internal/engine/shadow. They were expected failures.
