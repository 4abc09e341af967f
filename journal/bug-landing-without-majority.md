# Landings committed while the standbys were silent

Found by an independent model tester.

**Symptom.** `status` reported no majority, but landings committed on the primary.

**Cause.** Admission counted a connected standby however long it had been silent.

**Fix.** Admission applies the test of `status` to its own samples. A landing that starts within the first second of silence still commits, and its verdict stays unreported.

**Cost.** Landings wait while the standbys stall for more than 1 s.

**Test.** `TestLandingsWaitWhileTheStandbysAreSilent` in `internal/load`.
