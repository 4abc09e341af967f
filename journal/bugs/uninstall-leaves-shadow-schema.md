# `uninstall` left `pgland_shadow` in a partial copy

Found by an independent model tester.

**Symptom.** In a copy from `pg_dump --exclude-schema=pgland`, `uninstall --force` reported success, and `init` then failed with 42P06.

**Cause.** Only the schema `pgland` counted as evidence of an installation.

**Fix.** If that schema is missing, a function of `pgland_shadow` counts too. `init` then names `uninstall --force`.

**Tests.** `TestUninstallRemovesARestoreWithOnlyTheAuxiliarySchemas`.

**Cost.** In such a copy, `uninstall` needs `--force`.
