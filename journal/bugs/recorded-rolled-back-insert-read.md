# A value read after a rolled-back insert landed stale

Found by an independent model tester. The forms with a join, a view and a function were found during the fix.

**Symptom.** `BEGIN; INSERT ... VALUES; SELECT; ROLLBACK` and a write of the value that was read landed after a customer had changed its source. The value came from a trigger, a default or a function of the insert or `COPY`, or from stored rows that the read joined with the new row.

**Cause.** Plain inserts were never repeated, so only the read's result without them was asserted, and that was empty.

**Fix.** At a branch's first rollback the recorder lists the tables whose inserts can run code that reads. An insert that scanned a table and has such code is repeated. So is any insert that changed the result of a read of more than one plain table.

**Rejected.** Repeating every insert that scanned a table. A foreign key's check is a scan, so reading back a row with a random default would cause `stale_read`, and over 50 inserts a rejection.

**Test.** `TestDataThatARolledBackInsertRevealedIsAsserted`.

**Cost.** One catalog query for a branch, not measured. The limits of repeated writes now apply to these reads: at most 50 writes, and no generated value in the result. A `BEFORE` row trigger is judged by the words in its source, as for `RETURNING`.
