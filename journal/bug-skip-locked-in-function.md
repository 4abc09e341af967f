# SKIP LOCKED in a stored function omitted a row

**Found by** an independent model tester: a landing finished 20 of 21 jobs, because an open transaction had locked one.

**Cause.** The clause was removed only from the file.

**Fix.** The analysis refuses a proposal that can reach the clause in a function, a trigger, a view or dynamic SQL. A function that does not parse is searched by its tokens. For SQL that is computed at run time, it examines the string constants, and the trace examines the text of each executed statement.

**Not done.** The clause is missed in a view whose name is computed at run time, because a plan does not show a wait policy. It is also missed in computed text that no trace sees. `TestSkipLockedInAViewWithAComputedNameIsRefused` is an expected failure.

**Cost.** Such a proposal is refused even if no row is locked.

**Test.** `TestSkipLockedInAFunctionIsRefused` and `TestSkipLockedInAViewOrInDynamicSQLIsRefused`.
