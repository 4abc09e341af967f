# After an upgrade, a waiting migration landed only its first data change

Found by an independent model tester.

**Symptom.** `UPDATE prices SET amount = amount * 100` landed, and the rename that followed it was refused.

**Cause.** A step that an earlier release stored has no dependencies, and was refused only when it ran.

**Fix.** The migration is refused before any further part if a remaining step has none.

**Failed attempts.** None.

**Cost.** Such a migration must be submitted again.

**Tests.** `TestMigrationOfAnEarlierReleaseLandsNoPart` in test.
