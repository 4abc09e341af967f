# Errors of triggers and SECURITY DEFINER functions quoted unreadable values

Found by an independent model tester.

**Symptom.** A definer trigger that violated a unique index showed the `email` of a column that the role could not read. So did a trigger's `RAISE`, a failed cast in a definer, and `ON DELETE SET NULL`.

**Cause.** PostgreSQL filters an error's detail by the current user's privileges, which are the owner's there, and never filters a message.

**Fix.** Before a refusal is stored, the functions in its context decide which tables it can quote. If the role cannot read one in full, only the constraint's name or a literal message stays. An attempt's details, which the store cannot examine, have only the SQLSTATE or the constraint of any error inside a function. Hiding every error with a context was rejected, because it hides an author's own `DO` block and every business rule beside an unreadable audit table. Deciding for each viewer was rejected, because a series copies its part's message, and the function can be dropped later.

**Cost.** Two queries for each such refusal. A reviewer with more privileges cannot read the removed text either.

**Tests.** `TestErrorOfPrivilegedCodeShowsNoDeniedValue` in test, `TestAttemptDoesNotQuoteTheValuesOfAnErrorInsideAFunction` in internal/engine/landing.
