# A function that caught a lock error omitted a row

**Found by** trying a lead of an independent model tester: a landing finished 21 of 22 jobs, because an open transaction had locked one.

**Cause.** `NOWAIT` or a `lock_timeout` in a stored function, with an `EXCEPTION` clause that continues, equals `SKIP LOCKED`. Only the file's own `NOWAIT` and `SET lock_timeout` were removed.

**Fix.** The analysis refuses a proposal in which a function with such a clause can invoke the code that fails, or runs under its `lock_timeout`. A string beside computed SQL counts if it has either word.

The first version had two flags for the whole proposal, and trusted a handler that always raises an error. An independent model tester showed that an unrelated `WHEN OTHERS` refused valid work, and that an outer handler caught the translated error: 19 of 20 credits landed.

A second review found a `NOWAIT` in an `INSTEAD OF` trigger, which the analysis does not see. If a handler encloses opaque code, a `NOWAIT` in the [dumps of queries](skip-locked-in-function.md) now refuses the landing. A third found an error code that a handler raises only under an `IF`, so every `RAISE` of a handler counts. A fourth translated the error in a called function, and by `ASSERT`. A handler that does more than build a message now counts as raising any code. A fifth showed that `to_char` in a message then refused valid code. The common built-in functions and `EXTRACT` are now accepted there, by name, unless the call names another schema.

**Not done.** A handler, a `lock_timeout` or a `LOCK ... NOWAIT` that is itself in opaque code is not found.

**Cost.** A handler counts for its whole function, and any handler that continues counts for a translated error with its own code. A `NOWAIT` in opaque code counts for a handler around any opaque code. A loop that retries until it has the lock is refused too.

This analysis and its tests were [replaced](skip-locked-in-function.md) by a declaration.
