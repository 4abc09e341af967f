# The API dropped a malformed query parameter

Found by an independent model tester.

**Symptom.** `change=credit-10%` was ignored, so two revisions of one change landed.

**Cause.** The router skips a pair that it cannot decode, and further values of a repeated parameter.

**Fix.** Both get status 400.

**Cost.** None is known.

**Tests.** `TestMalformedRequestsAreClientErrors` in internal/interfaces/api.
