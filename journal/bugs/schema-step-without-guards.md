# A schema step ran functions without guards

Found by an independent model tester.

**Symptom.** A column's default called a function that zeroed a protected table, restarted a sequence and changed a password, in a migration that reported no rows. In a rehearsal, such a function read a row that a policy hid, and registered its own execution secret. A read-only role landed a migration.

**Cause.** A schema session is no runner, so it had none of an execution's guards. Only a comparison of names kept it from the file's own functions.

**Fix.** Each transaction of a step begins an execution, disables the irreversible functions and protects the runner's identity. It commits only if `track_functions` has counted no volatile function of the application. A scan runs without that only if the closure of its names is proven to compute values. pgland's own catalog queries run under `pg_catalog`.

**Rejected or failed attempts.** Guards for every scan: a concurrent build has several transactions, and a long validation would block every landing with dynamic SQL.

**Cost.** Not measured. Each fence restores the disabled functions, and a step excludes other landings that disable them. A stable function that calls a volatile one is now refused.

**Tests.** guard_test.go in internal/engine/migration.
