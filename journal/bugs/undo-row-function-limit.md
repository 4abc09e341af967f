# An undo missed a limit that a function computed from the whole row

An independent model tester found this gap in [an earlier fix](undo-chained-limits.md), and the refusal below.

**Symptom.** A trigger set `NEW.is_open := has_seats(NEW)`, and the function read `$1.taken`. The undo reset the counter and reopened a full event.

**Cause.** `triggerReadsColumn` recognized column references and strings, but no field selections.

**Fix.** A field selection with the column's name counts as a read. This can only add refusals.

**Open.** Every column that a trigger assigns counts as derived once it reads the counter. So a trigger that validates the counter and lowercases a lookup column causes a needless refusal. That needs the data flow of each assignment, which was not attempted. For reads of the whole row, see `bugs/undo-whole-row-limit.md`.

**Test.** `limit_lookups_test.go` in `internal/generate/undo`, with expected failures for both open forms.
