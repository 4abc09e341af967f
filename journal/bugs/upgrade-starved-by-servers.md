# Old servers starved the upgrade

Found by an independent model tester.

**Symptom.** On a loaded machine, or beside the watcher of a swap, `init` failed after two minutes with "pgland.* stayed locked".

**Cause.** The upgrade's transaction loses every deadlock, to protect customers. The old servers lock pgland's tables in other orders, all the time.

**Fix.** While an upgrade or a removal runs, a second connection ends each session of pgland's logins that blocks it or waits for it.

Rejected: stopping the old servers in an earlier transaction. An upgrade that then fails would leave no server working.

**Cost.** A landing that is in progress can be interrupted, as by a crash. `init` needs two connections.

**Test.** `TestUpgradeTerminatesBlockingSessionsOfOldServers` in `internal/cluster/install`.
