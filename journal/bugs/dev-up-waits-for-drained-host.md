# `dev up` hung after a drain

**Found by** an independent model tester, once: after `branch-host drain` and `dev down`, `dev up` had not returned after 10 minutes.

**Cause.** A drain outlasts a restart, and a drained host answers 503 at `/readyz`. `dev up` waited for 200 until its own timeout.

**Fix.** A drained host counts as started.

**Cost.** `dev up` does not wait for a drained host's copy to catch up.

**Test.** `TestCommandLine` in `internal/dev/devcluster` drains the host before its restart.
