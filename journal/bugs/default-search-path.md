# Privileged sessions used the database's search_path

Found by an independent model tester.

**Symptom.** A role with CREATE on `public` became a superuser when an administrator ran `pgland policy show`. The database's owner ran code as `pgland` in a branch host's session.

**Cause.** `connectAndRun` and `Pool.GetConnConfig` set no `search_path`.

**Fix.** Both set it, which also covers the watchdog. The host's session for the primary's settings must see the configured value, so its first statement is fully qualified, reads that value's source and sets the path.

**Cost.** None.

**Tests.** `TestAdministrativeCommandsIgnoreTheDefaultSearchPath` in internal/cluster/install, and `TestHostResolvesNoNameThroughTheConfiguredSearchPath` in internal/branch.
