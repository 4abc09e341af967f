# One `shadow` landing used two values of a setting

**Found by** an independent model tester. A model that looked for the same mistake elsewhere found the second row.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The role's time zone changed during staging, and then the leader. 249,990 rows landed with one date and 10 with another. | The fence compares its settings with those of the job's catalog, and a resumed job loads a new catalog. | The digest that a resumed job must reproduce includes the settings. | `TestJobIsNotResumedUnderOtherSettings` |
| A setting of the configuration files was changed, reloaded and reverted during staging. Rows that were staged meanwhile landed with the other value. | A running session applies a reload, and the fence saw the original settings again. | Each staging session sets every setting to its current value, which a reload does not override. It then proves that it has the plan's settings. | `TestReloadThatIsRevertedDuringStagingAffectsNoRow` |
| The same with a custom setting that a reload added and another removed. A second tester found it. | A session cannot keep a setting undefined. | The plan lists the undefined settings that it reads. Each batch and the fence restart the job if a reload has defined one, and PostgreSQL never forgets such a name. | `TestSettingThatIsAddedAndRemovedDuringStagingAffectsNoRow` |
| After my fix of the second row, no job could start if `temp_tablespaces` named a tablespace that the role cannot use. The second tester found that too. | `SET` rejects some values that a configuration file may have. | Such a setting is skipped. | `TestConfiguredValueThatSetRejectsDoesNotPreventStaging` |
| The second row again, for a custom setting that the configuration once had. A third tester found it. | PostgreSQL keeps it as an empty string, so it was neither in the files nor undefined. | The sessions also keep each setting that the plan reads. | `TestRemovedSettingThatIsRedefinedDuringStagingAffectsNoRow` |
| A custom setting that an event trigger on login makes changed during staging. The rows landed with the old value, or with both after a resumption. The third tester found it. | No digest covers such a setting. | The plan records the values of the settings that it reads. A resumed job, each further staging session and the landing's session must have the same. A value that differs at every login therefore ends in a refusal that names the setting. | `TestJobIsNotResumedUnderAnotherLoginSetting`, `TestSwapRequiresTheLoginSettingOfItsStaging` |

Each test failed before its fix.

**Cost.** Three round trips for each staging session, and one query in each batch of a plan that reads an undefined setting. They are not measured. A job that an earlier version staged starts again after the upgrade.

**What remains.** A runner cannot keep `session_replication_role` and `lo_compat_privileges` in that way, or a value that `SET` rejects. Only a reload that changes one of those and is reverted before the swap goes unnoticed.
