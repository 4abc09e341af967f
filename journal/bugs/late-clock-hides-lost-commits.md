# A primary with a late clock hid lost commits

**Found by** reading the code, and reproduced by a test. After a failover that lost confirmed commits, other servers issued the lost numbers again, and the server that had confirmed them accepted the new primary.

**Cause.** A new primary skips the numbers up to its clock. If that is behind the old primary's, it skips none.

**Fix.** A server also keeps the LSN of its last confirmation, and requires that a later timeline's history has it. That depends on no clock.

Skipping a constant count instead was rejected: two restarts from one backup would skip to the same number, which the clock prevents.

**Cost.** The history file has two more fields. The files of earlier releases are still read.

**Tests.** `TestLateClockHidesNoLostCommit` and `TestHistoryFileOfAnEarlierReleaseIsEvidence`.
