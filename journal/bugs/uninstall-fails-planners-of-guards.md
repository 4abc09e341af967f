# `uninstall` failed the statements on a table that still had its guard

**Found by** an independent model tester.

**Symptom.** The servers stopped between a swap and its cleanup. During `pgland uninstall`, customers' updates of that table failed with `42P01` for `pgland_shadow.jobs`.

**Cause.** The guard, a statistics object, was left to `DROP SCHEMA ... CASCADE`, which excludes no reader or writer of its table. Their planners called the guard, waited for that transaction, and then missed its tables.

**Fix.** The step that drops a table's staging triggers under its exclusive lock drops its guards too.

**Cost.** No further lock.

**Test.** `TestUninstallDropsGuardsBeforeTheSchemas`.
