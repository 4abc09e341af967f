# An upgrade waited for a customer with no server ready

Found by an independent model tester.

**Symptom.** One long write transaction during an upgrade from schema version 19 left no server of either release working.

**Cause.** `init` ended the old servers, and only then locked each table to replace a trigger.

**Fix.** That trigger suits both versions, so `init` replaces it first. The triggers of a table without a key need new functions and still follow the upgrade, so a long write to such a table that begins between the two steps still delays the servers.

Rejected: letting new servers work before the enrolment. They would refuse open proposals for tables that are not enrolled yet.

**Cost.** A table without a key is locked twice.

**Test.** `TestUpgradeWaitsForCustomersBeforeItStopsOldServers` in `internal/cluster/install`.
