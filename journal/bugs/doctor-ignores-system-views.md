# `doctor` passed although `pg_settings` was revoked

An independent model tester found it.

**Symptom.** No branch host could start, and `doctor` exited with 0.

**Cause.** It checked the attributes of the role `pgland`, but not its access to system views.

**Fix.** The check `system_views` requires `pg_settings` and `pg_roles` for that role, and `pg_settings` for proposal roles, as which the planning of a landing reads it.

**Cost.** One query in `doctor`.

**Test.** `TestDamagedInstallation`.
