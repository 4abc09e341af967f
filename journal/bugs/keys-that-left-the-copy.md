# Rows that left the copy were never staged again

**Found by** an independent model tester: under ordinary writes, a `shadow` landing reported success and lost 54,453 of 320,004 rows.

**Cause.** Some keys are found by searching the staged rows, such as those that reference a changed parent. Once they were removed from the copy, no search found them again. The eviction that the tester hit had already been replaced by deferred keys. The same mistake remained in a round of more than 2,000 keys, which first removes them all: a lock timeout or a lost server before their staging lost them. The test lost 2,250 of 4,500 rows that way.

**Fix.** The transaction that lists a round's keys also logs them, under its own transaction ID. Only the snapshot of a round that has succeeded sees that ID.

**A check that does not depend on keys.** After the ranges, one snapshot counts each swapped leaf and its copy. From then on, triggers on both record every insert and delete. Inside the fence, the difference must equal the change's own deletes minus its inserts, or staging starts again. Counts by key range were rejected: they cannot run inside a fence, and rows can be lost in any later round. The check does not see a wrong value, or two errors that cancel.

**Cost.** One scan of each swapped table and its copy in one snapshot, one more unlogged insert for each row that a customer inserts or deletes, and one indexed query in each round and in the fence.

**Tests.** `TestKeysThatLeftTheCopyStayPendingAfterAFailedRound`, `TestWrongRowCountRestartsStaging`.
