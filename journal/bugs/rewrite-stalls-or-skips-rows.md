# The rewrite after a swap stalled, or skipped rows

Found by an independent model tester.

**Symptom.** Subscribers and polling consumers kept old rows for good, and `pgland status` listed no problem.

**Cause.** There were several causes, which the table under the fix lists.

**Fix.** `pgland status` reports a rewrite without progress, and:

| Cause | Now |
| --- | --- |
| The owner lacked `USAGE` or `UPDATE`, or row security was forced. | The statements use temporary views of the superuser, and still run as the owner. |
| A row violated a later `NOT VALID` constraint. | The batch is repeated with the constraints suspended in the catalog, inside its own transaction. No documented command does that without an exclusive lock. |
| JSON lost an array's bounds and the `jsonb` value `null`. | The queue has the text of each column. |
| Keys were sought only through the root, and so not in a detached partition. | Each swapped partition is recorded with its key. |
| Assigning the key waited for foreign keys' locks. | It assigns a column of no unique index, or else tests the stronger lock. |
| A stopped standby's slot kept the replaced files, which the rewrite waited for. | It waits for at most 20 s. |
| After 2^31 transactions, an old row version looked new. This was inferred from the code, and has no test. | From 2^30 on, every queued row is updated. |

**Cost.** A delayed rewrite needs disk space beside the replaced files, and stops at `min_free_gigabytes`. A batch with suspended constraints invalidates the table's cached plans, and waits for a vacuum. Not measured.

**Tests.** `TestRewriteReachesEveryRowAfterASchemaChange`, `TestRewriteDoesNotWaitForTheLockOfAForeignKey`, `TestRewriteStartsBesideAnOldSnapshot` and `TestRewriteContinuesAfterAChunkThatFails` in internal/engine/shadow.
