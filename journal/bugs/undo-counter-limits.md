# An undo reset a counter whose limit it did not recognize

An independent model tester found three forms.

**Symptom.** A trigger incremented a counter only below a limit. A landing reached the limit, a customer's later row left the counter unchanged, and the undo reset it with all checks passed. The limit was in a loop's query, in an `UPDATE` inside `WITH`, or before `IF NOT FOUND AND f() THEN RAISE`.

**Cause.** The search for a limit skipped loop headers. It took any raising condition whose only variable is `FOUND`, after any statement, as proof that the increment ran.

**Fix.** That proof is now an allowlist. The statement is the outermost one, sets `FOUND`, and is an update by a unique key or an upsert of one row. The condition is evaluated with `FOUND` false, and must then certainly raise. The search also covers loop headers, cursors, the parameters of `EXECUTE`, the statements that call the increment's function, the trigger's `WHEN`, set-returning functions, `USING`, column aliases, a NULL in a generated column, a `CHECK` constraint beside an exception handler, and a count of the trigger's own table.

Rejected: treating each read of the trigger's table as a limit. That refuses a version number beside a recomputed value, so such a read counts only if the trigger recomputes no other column of the counter's table.

**Cost.** If its trigger has no inverse, the undo of such a counter is refused until its author deletes the marked line. That includes a guarded update whose filter selects one row without a unique key. The time is not measured.

**Test.** `TestUndoIsRefusedIfAQueryOrACallerLimitsACounter` in `internal/generate/undo`. Before the fix, 21 of its first 31 cases landed.
