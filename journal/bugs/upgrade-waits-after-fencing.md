# An upgrade waited for a customer with no server ready

Found by an independent model tester.

**Symptom.** One long write transaction during an upgrade from schema version 19 left no server of either release working.

**Cause.** `init` ended the old servers, and only then locked each table to replace a trigger.

**Fix.** That trigger suits both versions, so `init` replaces it first. The triggers of a table without a key need new functions and still follow the upgrade. At first a long write to such a table that began between the two steps still delayed the servers. They are now admitted before that step. The table has the gate meanwhile, and counts as one that the change feed does not cover.

Rejected: letting new servers work before the enrolment. They would refuse open proposals for tables that are not enrolled yet.

**Cost.** A table without a key is locked twice.

**Test.** `TestUpgradeWaitsForCustomersBeforeItStopsOldServers` and `TestUpgradeAdmitsServersBesideAKeylessWrite` in `internal/cluster/install`.
