# Landings committed while the standbys were silent

Found by an independent model tester.

**Symptom.** `status` reported no majority, but landings committed on the primary.

**Cause.** Admission counted a connected standby however long it had been silent.

**Fix.** Admission applies the test of `status` to its own samples. A landing that starts within the first second of silence still commits, and its verdict stays unreported.

**Cost.** Landings wait while the standbys stall for more than 1 s.

**Test.** `TestLandingsWaitWhileTheStandbysAreSilent` in `internal/cluster/primaryload`.

## A landing that was admitted before the partition

An independent model tester's checker found a commit 1.8 s after the standbys were cut off. Its verdict stayed unreported until the partition ended.

**Cause.** Only the admission looked at the standbys. An attempt can run for any time after that, and the last sample could be of any age.

**Fix.** The monitor keeps the time of the newest sample whose WAL a majority has flushed. A landing commits only if that is at most `max_replication_lag`, and at least 1 s, plus one sample interval ago. Otherwise it rolls back and waits, which does not count towards `contention_timeout`. A large landing causes lag itself, and would fail in every attempt, so it waits for standbys that advance before it locks busy rows and before its fence.

**Cost.** No round trip. A leader that gets no sample for a second delays landings. That is not measured.

**Test.** `TestAdmittedLandingDoesNotCommitAfterTheStandbysAreCutOff` in `test`, and `TestEvidenceOfAMajorityExpires` in `internal/cluster/primaryload`.
