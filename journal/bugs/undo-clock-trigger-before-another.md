# An undo replaces a time that a later trigger keeps (open)

**Found by** an independent model tester. One trigger sets `issued_at` to `now()` in every write, and a later one restores the old value in updates. The undo of a delete gave the row today's time, and passed its checks.

**Cause.** `findClockTrigger` takes the first trigger as proof that the column is a modification time.

**Failed attempt.** Requiring that no other `BEFORE UPDATE` row trigger follows refused that undo. It also refused the undo of a delete beside an ordinary `updated_at` trigger and an unrelated later one, which `TestUndoWithoutAnEditRevertsWhatTriggersWrote` requires to land. Still to try: consider only the later triggers that can assign the column.

**Test.** `test/openbugs/second/undo_clock_trigger_hides_later_trigger.sh`, an expected failure.
