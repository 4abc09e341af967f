# Temporary schemas discarded every customer's plans

## The problem

At 42,000 writes/s on 32 cores, customers' p99.9 was 43 to 81 ms while a `shadow` landing prepared its tables, before it had taken any lock. Without a proposal it was 8 to 15 ms.

A session's first temporary table creates the schemas `pg_temp_N` and `pg_toast_temp_N`, unless an earlier session in the same connection slot has. Every change of `pg_namespace` makes PostgreSQL discard all cached plans of all sessions (`InitPlanCache` in `plancache.c`). New sessions take the slots in turn, so on a database whose applications use no temporary tables, each of the first few hundred staging sessions did that. A landing opens 9 to 17 of them. A test counts the plans of a prepared statement to show it.

## Options

| Option | Outcome |
| --- | --- |
| All workers create their schemas at the same instant. | Not built. One invalidation remains for the workers, one for added workers, and one just before each attempt's fence. |
| The first landing creates all the schemas. | Not built. One invalidation remains, under load. |
| `pgland init` creates them in its own transaction. | Chosen. The database is then as it would be after a few dozen landings. |

`CREATE SCHEMA` accepts those names with `allow_system_table_mods`. An application that creates the same schema at that moment would get a unique violation, so `init` omits the slots that are in use. The schemas are PostgreSQL's own kind, no dump has them, and `pgland uninstall` leaves them.

## Result

A probe session logged each time it had to plan an unrelated statement again. During a credit with eight workers it did so eight times, and once with the schemas. That one is the wrapper of `pg_export_snapshot`, which needs it. **The gain in customers' p99.9 was not measured.**

My first version did nothing if the superuser had default privileges on schemas, which every development cluster has. Its test passed, and the benchmark's p99.9 in that phase stayed at 53 to 70 ms, and 82 to 92 ms for the hot row. Only the probe showed why. `init` now revokes those privileges.
