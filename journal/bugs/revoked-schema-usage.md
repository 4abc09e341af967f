# `REVOKE USAGE ON SCHEMA pgland FROM PUBLIC` gave internal errors

Found by an independent model tester.

**Symptom.** Requests ended in an internal error that did not name the cause.

**Cause.** The service role and the proposals' roles had the privilege only through `PUBLIC`, and `init` set privileges only at an upgrade or a restore.

**Fix.** The service role has its own grant. A runner's login refuses the proposal with the cause, `status` and `doctor` report it, and `init` grants the privilege again.

**Tests.** `TestDamagedInstallation` and `TestStatusAndRefusalNameWhatPreventsEveryProposal`.

**Cost.** One more statement in the batch of each runner's login. Not measured.
