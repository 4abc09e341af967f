# Three searches still let a deleted row return

Found by an independent model tester, after the rule in [the previous fix](searches-needed-a-case-for-each-form.md). **They are open, and no fix was tried yet.** Each fails before that fix too.

| Symptom | Cause | Proposed fix |
| --- | --- | --- |
| The rehearsal inserts another row for the same user, and a deleted coupon returns. | `newSearchBaseline` identifies a rehearsed insert only by the tested columns. | Compare every column that is not generated, if the search can be verified. |
| A row of an inheritance child is inserted again into the parent. | A search lists only the insert's own table. | Treat such a search as unlisted, and test the feed for the children. |
| The file deactivates ended subscriptions, and subscribes a user whose subscription a customer has ended. | A top-level `UPDATE` is no search, so the columns that it reads are not compared. | Add them if it assigns a searched column. |

Seen once, without a script: a delete in another table that the search joins, a search of one partition without a key, a rebuild with `current_date` in its key, and `max(period) + 1`.

**Tests.** The scripts in `test/openbugs/reinsertion`.
