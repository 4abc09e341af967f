# Partial restores left pgland's objects in the way

An independent model tester found these.

| Restore | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `--data-only --disable-triggers` | Proposals on those tables were refused until `init`. | `ENABLE TRIGGER ALL` drops `ALWAYS`, and the event trigger left a restore's triggers to its script. | It enables the triggers that exist. |
| `--enable-row-security` | 42710 for `pgland_write` | A restore was recognized by `row_security = off`. | Any `SET row_security` counts. A first attempt used the application name, and missed plain scripts. |
| `--exclude-schema='pgland*'`, unfiltered | `uninstall` kept the publications, and `init` failed on them. | Both assumed that they exist only with the schema. | Both drop them. |
| `--no-privileges` | The application's DDL failed until `init`. | One event trigger calls pgland's functions as the user. Another took the missing grant on `key_share` for a `REVOKE`. | Without `USAGE`, the first only passes the user and the search path to the privileged one, which resolves the names. At first it returned, and `SET UNLOGGED` failed until `init`. The second ignores a table that has never had a grant. |
| Each `pg_get_triggerdef` of a table, on its copy | 42710 for `pgland_write` | `CREATE TABLE` had enrolled the copy. | The scan of the command's text also finds such a `CREATE TRIGGER`. The table loses pgland's triggers at its start, under an exclusive lock, and is enrolled at its end. Enrolling only at the commit would leave the transaction's own writes without triggers. |

**Cost.** One more event trigger call for each `CREATE TRIGGER`. One query with such copies for many tables takes quadratic time. One catalog query for each table of a restore's command. The time is not measured.

**Test.** `internal/cluster/install/partial_restore_test.go`.

## Open

These have expected-failure tests, and no fix was implemented.

- An owner who restores one schema of a full dump cannot add its tables to `pgland_keyed`. PostgreSQL checks the publication's owner, and an owner could stop the change feed. Lending the ownership during the command was rejected, because its text cannot prove which of several statements runs.
- A role that cannot read every row must exclude pgland from a dump of rows, and from any dump during a large change. Those tables hold the rows that it cannot read.
- On a standby without `hot_standby_feedback`, pruning the servers' heartbeat rows cancels long queries and dumps, even if the application is idle. Unlogged heartbeats would not survive a failover, and the detection of restores reads them.

Taking any `SET row_security` beside `check_function_bodies = off` for a restore left a migration's table unenrolled, as an independent model tester showed. The script must now have set `xmloption` too.
