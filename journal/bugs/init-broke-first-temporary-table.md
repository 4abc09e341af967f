# The first `init` made a new session's temporary table fail

Found by reading the code, and reproduced by a test in three sessions of three.

**Symptom.** A session that connected while `init` created the temporary schemas got `23505` from `CREATE TEMP TABLE`.

**Cause.** It did not see the uncommitted schema of its slot, and inserted the same name.

**Fix.** Before its asynchronous commit, `init` drops the schemas of the slots that are now in use. Letting one session for each slot create its own schema was rejected, because each of those commits invalidates every cached plan.

**Failed attempt.** A lock on `pg_db_role_setting` delayed logins until that commit. An independent model tester showed that a standby replays it, waits for a `pg_dump` there, and blocks every login meanwhile. Without the lock, a session that logs in and creates its table between the last test and the commit can still fail.

**Cost.** One query of `pg_locks`. Not measured.

**Tests.** `TestNewSessionsCreateTemporaryTablesDuringTheFirstInstallation` and `TestFirstInstallationCancelsNoReaderOfAStandby` in internal/cluster/install.
