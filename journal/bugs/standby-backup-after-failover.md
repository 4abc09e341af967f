# A standby's backup from just after a failover was not recognized

**Found by** an independent model tester. The restored database was used, and a cancelled proposal was open again.

**Cause.** The label of such a backup names the earlier timeline, like that of a standby which was cloned and then promoted.

**Fix.** The first check of each primary records its timeline and the digest of its label. A node with another label on the recorded timeline was not promoted, so it was restored.

**Cost.** None that is known.

**Tests.** `TestStandbyBackupFromBeforeItsFirstRestartpointIsDetected`.
