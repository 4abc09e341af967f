# A dropped key column stalled a rewrite, and a detached partition escaped it

Found by reading the code.

**Symptom.** After `DROP id`, the rewrite never ended. A partition could be detached or dropped while the subscribers of its root still had its old rows.

**Cause.** The queue has keys, and a partition that has left its root is no longer published through it.

**Fix.** Once a key column is gone, the rewrite queues the TIDs of every page instead, and starts again if the table gets a new file. A partition cannot leave a table that is published as a whole until its rewrite has ended. Rejecting `DROP COLUMN` too would have stopped the usual migration to a wider key halfway.

**Cost.** The rewrite then updates every old row, changed or not. `DETACH PARTITION` and `DROP TABLE` of such a partition get `55006`, and must be repeated. Not measured.

**Tests.** `TestRewriteReachesEveryRowAfterASchemaChange`, `TestRewriteByPagesStartsAgainAfterTheRowsHaveMoved` and `TestPartitionStaysInItsPublicationUntilItsRewriteHasEnded` in internal/engine/shadow.
