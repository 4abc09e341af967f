# One `shadow` landing used two values of a setting

**Found by** an independent model tester. A model that looked for the same mistake elsewhere found the second row.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The role's time zone changed during staging, and then the leader. 249,990 rows landed with one date and 10 with another. | The fence compares its settings with those of the job's catalog, and a resumed job loads a new catalog. | The digest that a resumed job must reproduce includes the settings. | `TestJobIsNotResumedUnderOtherSettings` |
| A setting of the configuration files was changed, reloaded and reverted during staging. Rows that were staged meanwhile landed with the other value. | A running session applies a reload, and the fence saw the original settings again. | Each staging session sets every setting to its current value, which a reload does not override. It then proves that it has the plan's settings. | `TestReloadThatIsRevertedDuringStagingAffectsNoRow` |

Both tests failed before their fix.

**Cost.** One round trip for each staging session, which is not measured. A job that an earlier version staged starts again after the upgrade.

**What remains.** A runner cannot keep `session_replication_role` and `lo_compat_privileges` in that way, or the absence of a custom setting. Only a reload that changes one of those and is reverted before the swap goes unnoticed.
