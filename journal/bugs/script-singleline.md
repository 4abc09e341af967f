# A script with `SINGLELINE` had another result than in psql

Found by an independent model tester.

**Symptom.** `\set SINGLELINE on` was accepted and ignored, although psql then ends a statement at each newline.

**Cause.** Every variable but `AUTOCOMMIT` was treated as plain text.

**Fix.** Of the variables in `psql --help=variables`, `SINGLELINE` and `SINGLESTEP` are rejected unless they are off, also from `--set`. So is `AUTOCOMMIT` under a computed name, which escaped the check for a missing `COMMIT`. `ON_ERROR_STOP` and `ON_ERROR_ROLLBACK` matter only after an error, which refuses the proposal.

**Test.** `TestVariablesThatChangeExecutionAreFollowedOrRejected`.

**Cost.** Such scripts are rejected.
