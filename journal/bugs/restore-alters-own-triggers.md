# `--disable-triggers` weakened the audit trail's triggers

Found by an independent model tester.

**Symptom.** After a data-only restore, `append_only` and the other guards of pgland's tables were no longer `ENABLE ALWAYS`. Neither `doctor` nor `init` noticed.

**Cause.** `ENABLE TRIGGER ALL` sets the default mode. `init` repaired only the triggers of the gate and of `pgland.logins`.

**Fix.** `doctor` lists each trigger on pgland's tables that fires in fewer sessions than installed, and `init` repairs it.

**Tests.** `TestDamagedInstallation`, and `TestInitRestoresTheModeOfEveryTriggerOnItsTables`, which also fails if the list of `ALWAYS` triggers becomes incomplete. Both execute the restore's statements, not `pg_restore`.

**Cost.** One catalog query in each command.
