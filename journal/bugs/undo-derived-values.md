# An undo overwrote an aggregate that its own trigger had computed

An independent model tester found it.

**Symptom.** A trigger kept `top_bid = max(amount)`. A landing added a bid of 100, and a customer then bid 50. In the undo the trigger computed 50, and the undo replaced that with the original 10. An `EXISTS` flag became false, and a summary row was deleted, although a customer's row needed them. All checks passed.

**Cause.** The undo took an unchanged value as proof that no later write depends on it, and forced the original one.

**Fix.** No statement sets a value that triggers derive from several rows, or deletes a row that they insert on demand. The undo's triggers must restore it, and the existing checks refuse any other result. The value is still set if it differs only in a number's scale, or if no other row references its row. The author can override the rest by deleting a marked line.

Rejected: leaving every value that a trigger wrote to the triggers. That refuses a parent's modification time, a counter without a trigger for deletes, and the reverse of a one-way cascade, although a later write would have changed those.

Failed attempt: accepting more triggers without an inverse by their form alone. Another tester's undos then reset a maximum that was read into a variable, reset `greatest(paid_until, NEW.period_end, current_date)`, and deleted a queue row that a later update or another table's trigger needed. Each form now needs a proof:

- An increment's first term is the updated row's column, or a variable that was selected from it with the same condition and controls no statement. Neither another term nor a `CASE` condition reads it. A limit in `WHERE` needs `IF NOT FOUND THEN RAISE`, and an `IF` may compare its order only to raise.
- `greatest()` records the write only if it has just the column and the current time. A date does not, because all writes of a day store the same one.
- A row with the written row's key is that row's own only if the landing only inserted or only deleted such rows, and no trigger inserts into that table under another key or from another table.

That tester also showed a false refusal: a soft delete of children through a function or a transition table. An equality of the children's foreign key with the written row's key now shows that no other row can assign the value.

Not detected: a later write that stores the value which the column already has, other than by a trigger that several rows of another table fire. An undo compares values.

**Cost.** Until the author deletes that line, an undo is refused without a later write if such a value was stale before the landing, or if its trigger has no inverse: `greatest()`, a recomputed sum, a counter with a limit, the current date, a constant that other rows can assign too, or an insert with `ON CONFLICT DO NOTHING` under another key than the written row's, or after an update. The time is not measured.

**Test.** `derived_test.go` and `later_write_test.go` in `internal/generate/undo`.

A counter with a limit such as `WHERE n <> 3` or `WHERE n IN (0, 1)` was still taken for an increment, and its undo ignored a later write. Any comparison of the column now counts as a limit. Both cases failed first in `TestUndoIsRefusedIfAnAssignmentOnlyResemblesAnIncrementOrAStamp`.

An independent model tester found that an undo still reset a counter whose limit went through `FOUND`, a boolean, a function or a second variable, because only direct comparisons counted. `limits.go` now follows each condition, filter and term to a read of the column, with a visited set. A view, dynamic SQL and an invisible function count as such a read. A condition with one result that always raises an uncaught error is a guard, so a counter whose `ELSE` raises is reverted again. The tests are in `limits_test.go`, which also has an expected failure for each valid form that stays refused. The time is not measured.
