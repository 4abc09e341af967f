# uninstall dropped users' triggers and policies

An independent model tester found it.

**Symptom.** A trigger and a restrictive policy called `pgland.is_runner()`. `uninstall` dropped both and reported success, so later writes got no ledger row, and a role saw hidden rows.

**Cause.** `DROP SCHEMA ... CASCADE`, without a look at the dependents.

**Fix.** `uninstall` first lists the objects that depend on pgland's, and the functions whose body names `pgland.is_runner`, and refuses, also with `--force`.

**Cost.** The operator must change or drop those objects first.

**Test.** `TestUninstallKeepsObjectsThatReferToPgland` in `internal/cluster/install`.
