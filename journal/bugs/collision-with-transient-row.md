# A traced upsert omitted its row after a collision with a transient row

Found by an independent model tester.

**Symptom.** `INSERT ... ON CONFLICT DO NOTHING` in a function ran before the fence, and collided with a row that a customer had just inserted. The customer deleted that row, and the landing committed without either.

**Cause.** The read of a collision ignores inserts, so the new row was not in its baseline. The seal ignored the delete of a row that the baseline lacks.

**Fix.** For a read that ignores inserts, such a delete is a conflict, and the read is not routed by its baseline. Removing the baseline was rejected: every update of the table would conflict.

**Cost.** Unmeasured. The delete of any row that was inserted during the attempt now fails it, if a traced upsert has collided in that table.

**Test.** `TestCollisionWithARowThatIsInsertedAndDeletedConflicts`.
