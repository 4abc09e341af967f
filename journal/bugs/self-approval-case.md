# Names that differ in non-ASCII case could approve each other

Found by an independent model tester.

**Symptom.** `élodie@example.com` approved the proposal of `Élodie@example.com`.

**Cause.** The database's `lower()` folds only ASCII in the locale C.

**Fix.** The server compares the names after Unicode case folding and normalization.

**Cost.** One more query for each approval.

**Tests.** `TestNamesThatDifferInUnicodeCaseCannotApproveEachOther` in internal/interfaces/api.
