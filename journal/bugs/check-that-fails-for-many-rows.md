# A check that failed for many rows timed out in every fence

An independent model tester saw it once.

**Symptom.** Customers made a slow check false for 300,000 rows after its rehearsal. Every attempt timed out, and the refusal was `contention` after `contention_timeout`.

**Cause.** The fence sorted all keys of the check's view, and sent one statement with all of them, to return ten rows.

**Fix.** From 300 keys on, the fence first runs the check for ten arbitrary keys. A returned row fails it. Without one, it runs for all keys as before, so a sample never passes a check.

**Cost.** The rows in such a refusal are arbitrary, and not those with the lowest keys.

**Test.** `TestCheckThatFailsForManyRowsIsRefusedAsFailed` in `internal/engine/landing`.
