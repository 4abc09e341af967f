# Each change of leader restarted `contention_timeout`

An independent model tester showed it.

**Symptom.** With a timeout of 20 s and a restart every 12 s, a proposal on a locked row had no verdict after 75 s. Schema steps had the same defect.

**Cause.** The contended time was a local variable.

**Fix.** `proposals.contended_duration` and `failed_attempt_count` store it, and each claim returns them. It is stored each second during the wait for a blocker too: that wait takes up to 10 s, so
a value that was stored only at each failure would not grow under frequent restarts. The shorter timeout of a plan without a chance counts only the current lease, because a new leader's estimates start again. A hold that suspends the landing resets both columns.

**Cost.** Two columns, and one write a second for each failing landing.

**Test.** `TestContentionTimeoutContinuesUnderANewLeader` in `test`.
