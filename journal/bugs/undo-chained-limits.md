# An undo missed a limit that another trigger maintains, and found two that were none

An independent model tester found these regressions of [the search for limits](undo-counter-limits.md).

**Symptom.** A trigger incremented a counter only for the rows of a view, which tested a flag that a trigger of the counter's table derived. The undo reset the counter after a customer's row had left it unchanged. Without any limit, an undo was refused beside a handler that only raised another error, and beside a lookup of a parent row.

**Cause.** Only generated columns counted as computed from the counter. Every handler counted as able to skip the increment, and every read of the trigger's table as a count.

**Fix.** The search follows the `UPDATE` triggers of the counter's table. Their assigned columns count as the counter, and so does any view of a table in which they write more than a stamp. A handler counts only if it can end without an error. An exemption for lookups by fields of `NEW` or `OLD` was [unsound and is removed](undo-key-lookup-limit.md).

Rejected: exempting every lookup by a key. `NOT EXISTS (... WHERE number = 3)` is a limit.

**Cost.** A counter without an inverse whose trigger reads an unrelated column of such a view is refused until its author deletes the marked line. The time is not measured.

**Test.** `chained_limits_test.go` in `internal/generate/undo`.
