# A resumed job staged everything again

**Found by** an independent model tester.

A job that was adopted after it had built an index failed with `42P07`, and staging started again. That followed a restart of the leader, or a pause during which the landing gave way to another.

**Fix.** `create_index` skips an index that the job has. Such a job can also have marked a row without having added one to its barrier, so an adoption now adds one.

**Test.** `TestStagedJobIsResumed`.

**Cost.** An adopted job waits for the snapshots that are older than its adoption. That is not measured.
