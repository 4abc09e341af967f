# `status` omitted obstacles

Found by an independent model tester.

**Symptom.** It listed no problem while a runner's login was rejected, or an event trigger was disabled.

**Cause.** It looked only at servers, branch hosts and effects.

**Fix.** It includes the errors that `doctor` finds in event triggers, publications and roles, and logs in as each runner.

**Cost.** A few catalog queries, and one connection for each role, in each request.

**Test.** `TestStatusNamesRejectedLoginsAndDisabledEventTriggers` in `internal/interfaces/api`.
