# An upgrade to an unsupported version broke CREATE TABLE

Found by an independent model tester.

**Cause.** The event trigger inserts into `pg_publication_rel`, which has another required column in PostgreSQL 19. Separately, `pg_upgrade` clears `attbyval` of a dropped column, so the cleanup no longer recognized a swap's marker.

| Option | Result |
| --- | --- |
| The event triggers do nothing | Published tables reject `SET UNLOGGED`, and reject `UPDATE` once their primary key is dropped. |
| The first command drops the publications | That takes a lock for each table in the customer's transaction. |
| Enrol with `ALTER PUBLICATION` | Every other catalog query of the trigger can break next. |
| Stop publishing updates, and unpublish the table of a `SET UNLOGGED` (chosen) | Two documented commands, whose errors are ignored. |

**Test.** `internal/cluster/install/unsupported_version_test.go` simulates the version by replacing two functions. The fix was not run on PostgreSQL 19. The marker's fix was also run through a real `pg_upgrade` from 17 to 18.
