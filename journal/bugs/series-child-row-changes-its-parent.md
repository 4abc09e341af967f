# A series changes a joined row twice if it gets another parent (open)

**Found by** an independent model tester. A series by `accounts` updated `orders`, and a customer moved an order to an account on the other side of the landed range.

**Cause.** Only the keys of the batch table are watched. The change feed lacks the old value of a column that is not in the replica identity.

**Fix.** None was built. Stopping at every update of the joined table would stop each series under traffic, and refusing the form would remove a released feature. Still to try: compare the keys of the joined rows that each part writes with those of the landed parts, which finds the repeated row, and judge the new parent of each updated row against the landed range, which finds the missed one.

**Cost.** None.

**Tests.** `test/openbugs/migrations/series_changes_reassigned_child_row_twice.sh`, an expected failure.
