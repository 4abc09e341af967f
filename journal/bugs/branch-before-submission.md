# A branch lacked an asynchronous commit from before the submission

**Found by** an independent model tester: 139 of 150 valid proposals failed their check when a flush took 10 ms.

**Cause.** The fleet lowered the requested position to the primary's flush position. That is meant for a failover, but also applied while the submission's own commit was not flushed.

**Fix.** The fleet flushes the WAL if the position exists and is not flushed yet.

**Cost.** One flush in that case.

**Test.** `TestBranchIncludesUnflushedCommit`.
