# Extensions, C triggers and skipped triggers

Four scripts on ordinary databases were refused: a table with a pgvector index, a backfill with `ST_AsGeoJSON`, a trigger that emits a logical message, and a backfill
that disables its `updated_at` trigger. No times were measured for this entry.

## Functions

The footprint and staging each had their own list of harmless functions, and `unaccent` was on only one. Both now ask `pgland.is_pure_function`.
A list of the compiled functions of contrib, pgvector and PostGIS that are not `IMMUTABLE` decided the form of the declaration. pgvector has none, and PostGIS has eight,
of which `st_estimatedextent` and four others read statistics. A declaration for a whole extension would therefore be false for PostGIS and needless for pgvector, so it names one function.

A change of that declaration counts as a schema change. Otherwise a cached analysis would outlive its removal.

## Skipping a trigger

| Option | Result |
| --- | --- |
| Run `ALTER TABLE ... DISABLE TRIGGER` | Its lock blocks every writer until the commit. |
| `session_replication_role = replica` | It also skips foreign keys and every other trigger, and does not skip an `ALWAYS` trigger. |
| Translate the pair of `ALTER TABLE` statements | Their positions matter, and a landing reorders statements. The error prints the directive instead. |
| An uncommitted `tgenabled` in `pg_trigger`, restored by the verdict | Chosen. The capture triggers are already switched that way. |

The analysis and staging omit the trigger too, so a backfill that skips an audit trigger with dynamic SQL can use `shadow`.

## Logical messages

A transactional message is discarded with its transaction or savepoint, like a notification. The rule tests two literal arguments of one call. In a proposal with dynamic SQL
the function is disabled by name, and its stand-in would need a privileged way to call the original. That was not built.

## A skipped trigger that stayed disabled

The first version assumed that every execution ends with a verdict or a rollback. The transaction that starts the mirror of a large change commits without one, and so committed
the disabled trigger: an independent test found 1,012 rows whose customer's update had not fired it, and after a cancellation it stayed disabled. That transaction now skips nothing.
Each skipped trigger also has a holdable cursor that fails any commit before its restoration, as disabled functions do. That guard had been considered and left out.
