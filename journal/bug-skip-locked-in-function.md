# SKIP LOCKED in a stored function omitted a row

**Found by** an independent model tester: a landing finished 20 of 21 jobs, because an open transaction had locked one.

**Cause.** The clause was removed only from the file.

**Fix.** The analysis refuses a proposal that can reach the clause in a function or a trigger.

**Not done.** Dynamic SQL and views are not examined for the clause.

**Cost.** Such a proposal is refused even if no row is locked.

**Test.** `TestSkipLockedInAFunctionIsRefused`.
