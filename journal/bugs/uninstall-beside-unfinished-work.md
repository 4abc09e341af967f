# `uninstall` starved beside a staged table, and left a step's index

**Found by** an independent model tester.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| At 300 writes/s every attempt lost a deadlock, and blocked writers for up to 129 ms. | `DROP SCHEMA` locked a job's log before the customers' table. | The staging triggers are dropped first, one table at a time. | `TestUninstallDropsStagingTriggersBeforeTheSchemas` |
| An invalid unique index stayed, and rejected customers' inserts. | The pending cleanups were dropped with the schema. | It refuses while one exists. With `--force` the index still stays. | `TestUninstallRefusesDuringASchemaStep` |
| The history that the manual says to save could not be read again. | That dump omitted `pgland_shadow`. | The manual has `--schema='pgland*'`. | None |

**Cost.** One more short lock on each staged table.
