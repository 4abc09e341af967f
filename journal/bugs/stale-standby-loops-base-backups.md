# A branch host copied a stale standby without end

An independent model tester found it.

**Symptom.** A standby accepted connections, but the primary had removed the WAL that it needed. A host copied it about 20 times in 90 s, and never became ready.

**Cause.** Any standby within 1 GiB was usable. Its backup succeeded, and the gap after it did not count as its failure.

**Fix.** If a standby is behind, the host first asks the primary for the WAL at its position. Requiring a streaming standby would exclude one that an archive feeds.

**Cost.** One short replication connection before a base backup. The time is not measured.

**Test.** `TestHostCopiesNoStandbyWhoseNextWALIsRemoved`.
