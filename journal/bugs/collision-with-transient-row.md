# A traced upsert omitted its row after a collision with a transient row

Found by an independent model tester.

**Symptom.** `INSERT ... ON CONFLICT DO NOTHING` in a function ran before the fence, and collided with a row that a customer had just inserted. The customer deleted that row, and the landing committed without either.

**Cause.** The read of a collision ignores inserts, so the new row was not in its baseline. The seal ignored the delete of a row that the baseline lacks.

**Fix.** For a read that ignores inserts, such a delete is a conflict, and the read is not routed by its baseline. Removing the baseline was rejected: every update of the table would conflict.

A second tester showed that this starved a loop beside a busy job queue. The plan of an insert of one row has its values, so that collision is now an ordinary read of the rows with its unique keys.

**Cost.** Unmeasured. After a collision of an insert of several rows, or in a table with partitions or a `BEFORE` trigger, any delete from that table fails the attempt.

**Tests.** `TestCollisionWithARowThatIsInsertedAndDeletedConflicts` and `TestCollisionOfOneRowConflictsOnlyWithItsKey`.
