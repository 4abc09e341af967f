# `DROP INDEX CONCURRENTLY` of a replica identity needed a server

A documented limit, found by the developers.

**Cause.** The table must leave its publication before the command's first commit, or updates fail. PostgreSQL refuses the command if its transaction has written, so the event trigger asked the leader to do that.

**Fix.** The event trigger queues a deferred statement trigger, which is no write. It fires in the command's first commit, after PostgreSQL's test. The table so loses its identity and its publication atomically.

An independent model tester found that the command then failed beside a publication `FOR ALL TABLES`, because the trigger's table was logged and had no key. It is unlogged now.

**Cost.** None measured. The command no longer waits for the leader.

**Test.** `TestConcurrentDropOfAnIdentityIndexNeedsNoServer` and `TestUpdatesWorkDuringAConcurrentDropOfAnIdentityIndex` in `internal/cluster/install`.
