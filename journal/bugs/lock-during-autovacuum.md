# LOCK was refused for as long as an autovacuum ran

**Found by** an independent model tester: a one-row proposal was refused after two minutes on an idle database. psql committed it after a second.

**Cause.** PostgreSQL cancels an autovacuum in the deadlock check of the session that it blocks. The landing's 15 ms ended before that check.

**Fix.** The landing takes the file's locks with a `deadlock_timeout` of 2 ms, as it does row locks.

**Cost.** An attempt that fails later has still cancelled the autovacuum.

**Test.** `TestLockCancelsAnAutovacuum`.
