# `propose` rejected `coalesce(paid_at, now())`

Found by an independent model tester.

**Symptom.** `SET paid_at = coalesce(paid_at, now())` was rejected in a table that gets no time of the branch.

**Cause.** `isClockOrNull` treated the assignment itself as a time of the branch.

**Fix.** `isClockOrUnchanged` accepts `coalesce`, `greatest`, `least` and `CASE` whose results are the clock, NULL or the assigned column, and `now()` plus any offset.

**Test.** `TestTimesThatAreOnlyStoredLand`.

**Cost and open cases.** Upserts of `excluded` times in a multi-column assignment, from a query, or beside a second time column can still be rejected. `TestTimesBesideWholeRowsAreAccepted` marks three other false rejections as expected failures.
