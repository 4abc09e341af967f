# A repair cast the values of rows that the statement excludes

Found by an independent model tester.

**Symptom.** A backfill with `target_type = 'user' AND users.id = target_id::bigint` was refused with `contention`. Each write to `users` ended staging with `22P02`.

**Cause.** The route from a changed row to the keys evaluates the equality on all rows, because the proposal may have changed the columns of their filters.

**Fix.** If those rows have a filter, a cast of a text column to an integer or a UUID is evaluated only for valid input. Any other expression that fails for an excluded row still restarts staging.

**Cost.** Such a route cannot use an index on the cast. Not measured.

**Tests.** `TestRouteCastsNoValueOfARowThatTheStatementExcludes` in internal/engine/shadow.
