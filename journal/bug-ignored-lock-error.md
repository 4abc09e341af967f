# A function that caught a lock error omitted a row

**Found by** trying a lead of an independent model tester: a landing finished 21 of 22 jobs, because an open transaction had locked one.

**Cause.** `NOWAIT` or a `lock_timeout` in a stored function, with an `EXCEPTION` clause that continues, equals `SKIP LOCKED`. Only the file's own `NOWAIT` and `SET lock_timeout` were removed.

**Fix.** The analysis refuses a proposal that can reach both, unless the handler always raises an error.

**Not done.** SQL that is computed at run time is not examined for them.

**Cost.** The two need not be in one function, so an unrelated `WHEN OTHERS` refuses the proposal too, and so does a loop that retries until it has the lock.

**Test.** `TestFunctionThatContinuesWithoutALockIsRefused`.
