# A change that was staged before its window read the clock before its `now()`

Found by reading the code.

**Symptom.** `clock_timestamp() - now()` was negative in every row.

**Cause.** A landing that starts during a hold has the hold's end as its `now()`, but read the real clock.

**Fix.** If the plan calls `clock_timestamp()` or `uuidv7()`, staging waits for the end of the hold.

**Cost.** Such a change swaps later than its requested time, by the duration of its staging.

**Tests.** `TestClockIsNotReadBeforeTheEndOfAHold` in internal/engine/shadow.
