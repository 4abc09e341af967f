# Partial restores left pgland's objects in the way

An independent model tester found these.

| Restore | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `--data-only --disable-triggers` | Proposals on those tables were refused until `init`. | `ENABLE TRIGGER ALL` drops `ALWAYS`, and the event trigger left a restore's triggers to its script. | It enables the triggers that exist. |
| `--enable-row-security` | 42710 for `pgland_write` | A restore was recognized by `row_security = off`. | Any `SET row_security` counts. A first attempt used the application name, and missed plain scripts. |
| `--exclude-schema='pgland*'`, unfiltered | `uninstall` kept the publications, and `init` failed on them. | Both assumed that they exist only with the schema. | Both drop them. |
| `--no-privileges` | The application's DDL failed until `init`. | One event trigger calls pgland's functions as the user. Another took the missing grant on `key_share` for a `REVOKE`. | The first returns without `USAGE`, so `SET UNLOGGED` fails until `init`. The second ignores a table that has never had a grant. |

**Cost.** One catalog query for each table of a restore's command. The time is not measured.

**Test.** `internal/cluster/install/partial_restore_test.go`.

## Open

These have expected-failure tests, and no fix was implemented.

- Code that copies a table with all of its triggers fails with 42710. Enrolling at the commit would leave the transaction's own writes without triggers, and `ddl_command_start` is not told which trigger a command creates.
- An owner who restores one schema of a full dump cannot add its tables to `pgland_keyed`. PostgreSQL checks the publication's owner, and an owner could stop the change feed.
- A role that cannot read every row must exclude pgland from a dump of rows, and from any dump during a large change. Those tables hold the rows that it cannot read.
- On a standby without `hot_standby_feedback`, pruning the servers' heartbeat rows cancels long queries and dumps, even if the application is idle. Unlogged heartbeats would not survive a failover, and the detection of restores reads them.

Taking any `SET row_security` beside `check_function_bodies = off` for a restore left a migration's table unenrolled, as an independent model tester showed. The script must now have set `xmloption` too.
