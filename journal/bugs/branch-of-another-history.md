# Branches lacked commits, or had discarded ones

**Found by** an independent model tester, in three forms.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a restore, a rehearsal saw 500 of 1,000 rows. | The base backup came from a standby with the discarded history and the same timeline. | The standby must stream, be behind a new marker, and advance its replay. | `TestHostCopiesNoStandbyWithADiscardedHistory` |
| A host followed a removed node that was promoted. | It ignored the servers' evidence, and accepted any later timeline for a request. | It honours that evidence, and the requested position must be on its history. | `TestHostDoesNotFollowARemovedNodeThatIsPromoted` |
| One damaged bit cut a branch short. | The check of a replay's end read the record's length from the damaged file. | The log keeps a checksum of each page in memory, which that check verifies. | `TestReplayEndAtADamagedLengthIsAnError` |

Comparing the last WAL bytes of the standby and the primary was rejected. A diverged standby streams from the start of a segment, and so overwrites the bytes that it has replayed.

**Cost.** A delayed standby, or one whose replay is paused, is no source for a base backup, and each unusable one can take 2 s to rule out. The checksums take one map entry for each 8 KiB of stored WAL. Neither was measured.
