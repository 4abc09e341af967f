# An upsert that wrote no row escaped the guard

**Found by** an independent model tester. With a snapshot from before a swap, `ON CONFLICT DO NOTHING` or `DO UPDATE ... WHERE` saw a landed row, while another table showed none of the landing. The SERIALIZABLE transaction committed.

**Cause.** An `INSERT` plans no scan, so only the log's `AFTER ROW` trigger evaluated the guard, and that does not fire without a written row.

**Fix.** Each swapped leaf table also has a `BEFORE INSERT` row trigger that evaluates the guard. It is attached, verified and detached with the log's trigger. It never fails a READ COMMITTED statement.

**Cost.** While the job exists, each inserted row calls one more trigger, and `COPY FROM` inserts row by row. It is not measured.

**Test.** `TestGuardFailsAnUpsertThatWritesNoRow`, and a case of `TestChangeOfAJobsObjectRestartsStaging`.
