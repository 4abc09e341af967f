# Standbys that were ahead of a restored primary counted as its majority

An independent model tester found it.

**Symptom.** After a primary was reverted to an old disk, `doctor` reported a good quorum of standbys that had the later history.

**Cause.** Such a standby can connect while the primary is in the same WAL segment, and reports its own position. pgland limited that to what was sent, so the standby seemed to have caught up. It never replays that WAL. Admission and confirmation use the same query.

**Fix.** A standby whose replay position is beyond the primary's flush position does not count. Once the primary has passed it, the standby meets an invalid record and disconnects. It can count in the moments in which it is connected again, as it does for PostgreSQL's synchronous commit.

**Cost.** Not measured.

**Test.** `TestStandbysAheadOfARevertedPrimaryAreNoMajority`.
