# Locks on system catalogs made customers wait behind VACUUM FULL

Found by an independent model tester. PostgreSQL's own catalog access releases its locks at once, but a query of a catalog keeps them until the commit. `VACUUM FULL` of that catalog then waits, and every session that needs it waits behind the command.

## A landing locked pg_proc before its watchdog ran

A customer waited 3.2 s. The transaction's setup and the watchdog's call started at the same time, and that call needs `pg_proc` too, so it could join the queue that it should have ended.

The first message now takes only advisory locks, and the setup is the first message under the watchdog. That costs one round trip outside the fence. Moving only the statements on `pg_proc` was not enough: `begin_execution` still locked `pg_namespace`, `pg_authid` and `pg_database`. Starting the watchdog before the first message was rejected, because it would interrupt the wait of up to 1 s in `lock_function_catalog`.

Test: `TestLandingLocksNoCatalogBeforeItsWatchdogRuns` in `internal/engine/landing`.

## The event trigger kept locks after temporary DDL

Logins waited 4.4 s behind an open transaction that had created a temporary table. The trigger joined `pg_trigger` and `pg_class` to recognize a trigger on a temporary table, and planning that join locks both. It now calls `pg_identify_object_as_address`, which uses the catalog cache.

Permanent DDL still keeps such locks until its commit, because enrolment queries the catalogs between its writes.

Test: `TestTemporaryDDLKeepsNoCatalogLock` in `internal/cluster/install`.
