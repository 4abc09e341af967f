# `status` failed without a majority

Found by an independent model tester.

**Symptom.** With 50 rehearsals in progress and no majority, `status` took 11 s or failed.

**Cause.** Each finished rehearsal held a pooled connection while it waited for the standbys.

**Fix.** At most three workers confirm at once.

**Cost.** Further confirmations queue. The effect on throughput was not measured.

**Test.** `TestConfirmationsWithoutAMajorityLeaveConnectionsForReads` in `internal/control/store`.
