# A restore duplicated the key share

Found by an independent model tester.

**Symptom.** After `pg_restore --data-only --disable-triggers` into the existing database, `init --restored` failed with 21000, submissions failed, and `doctor` reported no error.

**Cause.** Only a trigger keeps a second row out of `pgland.key_share`.

**Fix.** `init` deletes identical rows. If rows differ it refuses and deletes none. `doctor` reports both cases. A unique index was not used: it would reject the share of another installation while the restore replaces the rest of the key.

**Tests.** `TestInstallRemovesOnlyIdenticalKeyShares`.

**Cost.** One more query in `init` and in `doctor`.
