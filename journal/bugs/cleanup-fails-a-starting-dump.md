# The cleanup of a large change failed a dump

Found by an independent model tester, in 1 of 48 dumps beside large changes.

**Symptom.** `pg_dump` failed with `relation "pgland_shadow.barrier_1" does not exist`.

**Cause.** It lists the tables, and then locks them. Only the swap waited for a dump that was between the two, and the cleanup did not.

**Fix.** The cleanup asks every node before it drops a job's tables, and the primary again just before it commits. A dump that lists the tables during that commit, or on a standby before its replay, can still fail.

**A regression.** The leader of a parallel dump looks like a starting one until its end, and the rewrite waited for the drop. A later tester saw a subscriber wait for the whole dump. The rewrite now starts after 20 s, as it does beside an old snapshot.

**Cost.** The old files stay on disk for as long as a parallel dump runs, also one of other tables.

**Test.** `TestTablesOfAJobOutlastADumpThatHasYetToLockThem`.
