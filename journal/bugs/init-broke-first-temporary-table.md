# The first `init` made a new session's temporary table fail

Found by reading the code, and reproduced by a test in three sessions of three.

**Symptom.** A session that connected while `init` created the temporary schemas got `23505` from `CREATE TEMP TABLE`.

**Cause.** It did not see the uncommitted schema of its slot, and inserted the same name.

**Fix.** Before its commit, `init` delays logins by a lock on `pg_db_role_setting`, and drops the schemas of the slots that are now in use. Without the lock, that depended on timing. Letting one session for each slot create its own schema was rejected, because each of those commits invalidates every cached plan.

**Cost.** Logins wait for one query of `pg_locks` and an asynchronous commit, and up to 10 ms for the lock. That happens only when schemas were missing. Not measured.

**Test.** `TestNewSessionsCreateTemporaryTablesDuringTheFirstInstallation` in internal/cluster/install.
