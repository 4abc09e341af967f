# Schema changes: for each object, and without breaking DDL

## Versions

One counter covered the database, so DDL on any table, or the refresh of any materialized view, outdated every rehearsal.

| Option | Verdict |
| --- | --- |
| Hash the catalog rows of a proposal's objects | Needs no state, but misses a change that is reverted, such as a trigger that was disabled for a while. |
| **Count changes for each OID in the event trigger** | Chosen. A kind of command that is not listed counts for every object. |

A new object can hide an old one without touching it. The version therefore also includes the OIDs of all objects with the same names. That detects a dropped object too, so the leader can delete its count.

The version of 1,600 tables takes 11 ms to read. An audit reads it only if the database's counter has moved.

## Commands that PostgreSQL refuses on a published table

`SET UNLOGGED` needs its table unpublished first, and `ddl_command_start` does not name the table. Guessing from adjacent words failed for a list of subcommands, inside SQL functions and under `SECURITY DEFINER`. Taking every table whose name occurs in the text would lock the tables of other schemas. A small lexer now finds the name, and an event trigger without `SECURITY DEFINER` resolves it with the user's own search path.

`DROP INDEX CONCURRENTLY` of an identity index was refused, because its transaction must not write. The leader now makes that write on request. Treating all such tables as keyless would have cost them exact seals.

DDL from an old `REPEATABLE READ` snapshot got `40001`, because the trigger's queries saw an outdated catalog. Commands see the current one, so that case now uses `ALTER PUBLICATION`. Other sessions' `CREATE TABLE` waits for such a transaction, but only if it removed a replica identity or made a table unlogged.

## Cost

3,200 commands that create 400 tables, in single runs on a busy machine:

| | Without pgland | One counter | For each object |
| --- | --- | --- | --- |
| First version | 1.9 s | 8.0 s | 10.1 s |
| With event triggers off for pgland's own nested commands | 2.4 s | 9.1 s | 8.6 s |

The largest remaining part is the query of `pg_locks` and the enrolment view after each command.
