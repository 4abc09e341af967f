# A series under row security skipped rows

**Found by** an independent model tester: a file that began with `SET app.tenant_id` was rehearsed with 2,990 updates, and then landed as a series with none.

**Cause.** The keys were listed without the file's `SET` statements, so the policy hid rows, and the series ended at the greatest key that remained. With a policy that requires the setting, the rehearsal's comparison failed instead.

**Fix.** On a table with row security, the keys are listed once for each distinct list of `SET` statements that precedes a restricted step. The series ends at the greatest key of any, and no step gets more keys than the part's size. The series runs no other query on users' rows.

**Cost.** Two more round trips for each part and each such set of settings. Not measured.

**Test.** `TestRangesHaveTheKeysThatTheFilesSettingsShow`.
