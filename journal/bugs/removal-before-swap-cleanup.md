# `uninstall` and an upgrade did not finish a swap's cleanup

**Found by** an independent model tester. After `uninstall`, a snapshot older than a swap saw half of the landing, and `pg_upgrade` failed on the name of a TOAST table. An upgrade blocked the swapped table's writes for 250 ms at a time.

**Cause.** Only a server waited for older snapshots and restored those names. The upgrade dropped the previous version's guard index with its function, inside the installation's transaction.

**Fix.** Both wait until the job's barrier has passed. `uninstall` restores the names, and the upgrade first drops each guard index under the usual short lock.

**Cost.** Both fail after two minutes beside such a snapshot, also with `--force`.

**Tests.** `TestUninstallWaitsForSnapshotsThatAreOlderThanASwap`, `TestUninstallRestoresAMarkerColumn`, `TestUpgradeDropsAGuardIndexOutsideItsTransaction`.
