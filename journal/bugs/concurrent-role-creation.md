# `init` failed beside an `init` of another database

**Found by** a test that failed once.

**Cause.** Roles belong to the cluster, and the advisory lock of `init` to one database. The second `CREATE ROLE` got a unique violation, or `ALTER ROLE` "tuple concurrently updated".

**Fix.** The transaction is repeated after those errors. A lock on `pg_authid` was rejected, because it would block every other change of a role. A tester then showed the same for two removals, one of which left the login. A role that is gone is no error there.

**Cost.** None.

**Tests.** `TestInstallIsRepeatedAfterAConcurrentChangeOfItsLogin` and `TestUninstallContinuesAfterAConcurrentDropOfARole`.
