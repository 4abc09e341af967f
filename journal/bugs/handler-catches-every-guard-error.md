# A handler for `query_canceled`, or one in PL/Python, caught the guard's error

Found by reading the code.

**Symptom.** A REPEATABLE READ transaction across a swap got the function's fallback value.

**Cause.** The guard replaced `40001` by `57014` under a handler, and these handlers catch both.

**Fix.** If the callers may catch both, the guard sends a warning and terminates the session. A table that a STABLE function in another language names beside a handler is not swapped. In PL/Python, `except`, `finally` and `import` count as a handler, and in PL/Perl and PL/Tcl `eval`, `try` and `catch`.

**Cost.** Such a client must connect again.

**Tests.** `TestSessionEndsIfAHandlerCouldCatchEveryErrorOfTheGuard` in internal/engine/shadow. Its PL/Python cases failed and then passed with conda-forge's `postgresql-plpython` 18.4. They are skipped where the language is missing. The PL/Perl case has not been run.
