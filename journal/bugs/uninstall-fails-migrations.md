# `uninstall` failed migrations, or stopped halfway

Found by an independent model tester.

**Symptom.** An open migration got `40P01`, and another `CREATE TABLE` waited and then failed. `--force` failed if a server dropped a job's schema meanwhile, and on a copy without rows.

**Cause.** The publications were dropped without a lock timeout, the list of schemas was read once, and an empty `pgland.migrations` counted as an old version.

**Fix.** That step retries with the short timeouts of the others, and the enrolment tolerates a missing publication. Each attempt lists the schemas. A schema without rows can be removed, and `init` recreates event triggers and publications.

Rejected: dropping the event triggers before the publications. A migration that drops a primary key in between would make the table's updates fail.

**Cost.** `uninstall` waits for open transactions that have created a table.

**Test.** `TestUninstallFailsNoMigration` and the tests after it in `internal/cluster/install/lifecycle_test.go`.
