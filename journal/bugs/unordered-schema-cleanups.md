# Cleanups and steps of one table were unordered

Found by an independent model tester.

**Symptom.** A cleanup dropped an operator's constraint of the same name, and one that a later migration had validated. A resubmission attached an invalid index, or failed with "already exists". A cancelled index outlived overlapping reports. Two index builds deadlocked, a build made `REINDEX CONCURRENTLY` fail, and an autovacuum stopped a migration.

**Cause.** A cleanup read its marker before it had a lock, and was cancelled after 20 s. Nothing made a step wait for another. Schema sessions had a `deadlock_timeout` of one day, and a build waited for its table with a snapshot.

**Fix.** A cleanup finds its objects by their markers, verifies a constraint under the table's lock, and has no timeout. A rehearsal removes other steps' objects from its branch. A step takes an advisory lock for each table, waits for earlier cleanups, and commits only valid builds. It waits for the table without a snapshot, under a `deadlock_timeout` of 500 ms.

**Cost.** Not measured. Steps on one table run one at a time.

**Tests.** cleanup_test.go in internal/engine/migration. No test in the repository runs an autovacuum beside a step, or outlasts the cleanup's former timeout.
