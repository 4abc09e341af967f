# A large change skipped expressions whose values are discarded

An independent model tester found it.

**Symptom.** A `DO` block had `RAISE NOTICE '%', verify_disputes()` before a large `UPDATE`. A dispute was opened during staging, so plain SQL would have failed, but `shadow` landed.
A function that writes in the condition of an `IF` that only prints was not called either.

**Cause.** The plan ignored every `RAISE` below the level `EXCEPTION`, with its condition.

**Fix.** Such a condition, parameter or option becomes a query, unless it has only constants and variables.

**The same mistake elsewhere.** My first fix still missed the condition. A `SELECT` or `PERFORM` in the change was staged with a filter that no row passes, and PostgreSQL evaluated that filter first, or folded it.
`SELECT id FROM disputes WHERE verify_dispute(id)` therefore never raised its error, nor did a join condition or a sort key. An aggregate now consumes every value of the divided query, and sort keys are among those values.

The tester then found that the `RETURNING` list of a single `UPDATE` or `DELETE` was omitted, so `RETURNING require_funds(balance)` could not fail. A statement with an expression there now runs on the workspace instead of being projected.

**Failed attempts.** `clock_timestamp()` in a progress message made `shadow` decline. Replacing it by `now()` made a rate of rows per second divide by zero, and a second tester found that, `FOUND`, `timeofday()` and table sizes.
Those functions now get fixed substitutes, because no row gets their values, and a message that reads `FOUND` is evaluated for both of its values. That tester also found that a NULL option of `RAISE` is an error, which now has a guard.
A third found that a substitute clock two days ahead overflows `numeric(8, 3)`, so it is ten seconds ahead. A message that fails only under the other value of `FOUND` still makes `shadow` decline: `TestNoticeThatFoundPreventsIsNotEvaluated` is an expected failure.

**Cost.** A message with a subquery is staged like any query, and `shadow` declines if it cannot be, as for one that reads `pg_class`. The time is not measured.

**Tests.** internal/engine/shadow/discarded_values_test.go, in which the cases with `RAISE`, a filter, a join, a sort key and `RETURNING` failed first, and "block with notices" in `TestComposedChangesGiveTheResultOfPlainSQL`.
