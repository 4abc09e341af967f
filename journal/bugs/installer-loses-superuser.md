# Migrations failed once the installer was no superuser

Found by an independent model tester.

**Symptom.** `CREATE TABLE` failed, and `init` advised deleting the history.

**Cause.** The login that ran `init` owned the `SECURITY DEFINER` functions.

**Fix.** The bootstrap superuser, which cannot lose the attribute, owns everything. `init` reassigns the objects of earlier installations, and `doctor` checks the owner.

A second tester found that `ALTER TABLE ... OWNER TO` never got its lock on the gate's two tables under traffic. Their catalog rows are now updated directly (`TestOwnerChangeWaitsForNoCustomer`).

**Cost.** One short transaction for each object, once.

**Test.** `TestInstallerCanLoseTheSuperuserAttribute` in `internal/cluster/install`.
