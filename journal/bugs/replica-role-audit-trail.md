# `session_replication_role = replica` disabled the audit trail

Found by an independent model tester.

**Symptom.** With the setting on the database, a submission, its approval, its landing and a change of the policy left no audit event.

**Cause.** Most triggers of pgland's tables, and all their foreign keys, fire only under `origin`, and pgland's sessions inherited the setting.

**Fix.** `init` sets `origin` for the role `pgland`, and the administrative commands set it for their session. A role without that privilege gets a read-only session, because the first fix made its `token list` fail. `ENABLE ALWAYS` was not chosen, because a dump does not keep it for foreign keys. An administrator's own SQL under `replica` is still not audited.

**Test.** `TestDatabaseSettingsDoNotChangeTheInstallationOrTheAuditTrail`.

**Cost.** Not measured.
