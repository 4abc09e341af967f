# SIGTERM interrupted deliveries

Found by an independent model tester.

**Symptom.** With receivers that took 6 s, a planned restart repeated a webhook and left an accepted email `in_doubt`.

**Cause.** Attempts were cancelled after 3 s, and their leases were not renewed meanwhile.

**Fix.** The dispatcher waits for its attempts, and renews their leases.

**Cost.** A stop can take as long as a destination's `timeout`.

**Test.** `TestShutdownRenewsLeasesUntilAttemptsFinish` in `internal/control/outbox`.
