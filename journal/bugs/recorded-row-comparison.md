# A recorded file loses a row of a trigger that compares whole rows (open)

**Found by** an independent model tester. Two recorded transactions each assign `now()` to a column, and an audit trigger has `WHEN (OLD.* IS DISTINCT FROM NEW.*)`. The file has one `now()`, so the second update changes nothing, and its audit row is missing.

**Cause.** `addChangeTest` counts a comparison of one column as a use of the clock, and ignores one of whole rows.

**Failed attempt.** Counting a whole row as a read of every column rejected that session. It also rejected the ordinary soft deletes and upserts of `exemptions_test.go`, whose `updated_at` trigger compares whole rows. Still to try: exempt a trigger whose only effect is to assign a modification time.

**Test.** `test/openbugs/second/recorded_row_comparison_shares_now.sh`, an expected failure.
