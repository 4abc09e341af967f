# A retried error, or one behind a view, quoted a private value

**Found by** an independent model tester, after the first fix of errors in privileged code.

**Cause.** Only refusals with `sql_error` were filtered, and a trigger can raise `55P03` or `XX001`, whose text reaches attempts and progress lines. The search for unreadable sources omitted views, which have `INSTEAD OF` triggers.

**Fix.** The text of such a retried error is removed where it arrives, and only its function and line remain. Views count as sources.

**Cost.** An author cannot read the message of a retried error from their own function.

**Tests.** `TestRetriedErrorOfAFunctionShowsNoValue` and `TestErrorOfPrivilegedCodeShowsNoDeniedValue`.
