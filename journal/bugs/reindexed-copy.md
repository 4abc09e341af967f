# REINDEX CONCURRENTLY of a copy's index corrupted the live index

**Found by** an independent model tester: after the swap, a `DELETE` by primary key deleted another row.

**Cause.** The swap joined its recorded OIDs with `pg_class`, and skipped the pair whose OID had changed. A dropped index had the same effect. A column that was added to the copy left the live table unreadable, and a dropped guard or a disabled log went unnoticed.

**Fix.** The swap's transaction locks the copies against maintenance, and compares their files, TOAST tables, columns and indexes with those that were staged. Under the live tables' locks it requires each log trigger and guard. Each exchange must update the expected number of catalog rows. Any difference starts the staging again.

**Cost.** `VACUUM FULL` of a copy now restarts the staging. The fence has two more catalog lookups for each leaf.

**Test.** `TestChangeOfAJobsObjectRestartsStaging`.
