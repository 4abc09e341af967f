# A policy lost a table that was renamed and then rebuilt

Found by reading the code.

**Symptom.** A requirement no longer covered a table that was rebuilt under its new name, or renamed between a restore and `pgland init`.

**Cause.** Only the listed name passed a policy on to another table, and a restored database had no record of the table before its rename.

**Fix.** Every name that a covered table has had passes the policy on, until the next `pgland policy set`. In a restored database, `ALTER TABLE` first records the holders of those names. An unrelated table with such a name cannot be told from a rebuilt one, so it is covered, with or without a restore.

**Cost.** One more query for each `ALTER TABLE`.

**Tests.** `TestRequirementFollowsATableThatIsRenamedAndThenRebuilt` in internal/interfaces/api.
