# A backfill counted a customer's write twice, or only in half

**Found by** an independent model tester. A block had a trigger that logs each change of a balance, and then copied the balance: each deposit in between was in both. Another had two backfills in two parts: a transfer in between was in one copy.

**Cause.** A backfill was exempt whatever it read.

**Fix.** A backfill that reads rows is refused after another part that read rows, and after code of the block that can write another table. A primary key does not count as read. The same tester landed duplicate numbers through `setval` in a `DO` block after a default with `nextval`, which is now refused like a plain `setval` (`TestBlockWithAHarmfulGapIsRefused`).

**Cost.** A file that alternates `ADD COLUMN` with backfills from other columns must add both columns first, or have a `COMMIT`.

**Tests.** `TestBackfillThatReadsRowsFollowsNoOtherRecordOfThem`.
