# A branch had the data of a history that a restore had discarded

**Found by** an independent model tester who read the code, and reproduced by a test. The host was stopped during the restore of a disk snapshot, and started after the restored primary had passed its position. It opened a branch in which 199 of 200 rows were deleted.

**Cause.** A snapshot was identified by its timeline and position, which a restored disk reuses. Replay stopped at the foreign bytes, and their first four looked like the length of a record that had not arrived yet.

**Fix.** A snapshot stores a checksum of its last 8 KiB of WAL. Whenever replication starts, the host compares that, and the end of its stored WAL, with the primary's bytes, and drops what differs.

Discarding the copy after each adoption was rejected: it misses a restore that nobody has recognized, and costs a base backup after a point-in-time recovery. Snapshots of earlier releases have no checksum, and are replaced within seconds.

**Cost.** Two short replication connections at each start of replication. Not measured.

**Tests.** `TestHostOpensNoBranchOfADiscardedHistory`.
