# A credit from COPY is refused without being staged

Found by an independent model tester. It is open.

**Symptom.** `INSERT INTO ledger SELECT ... FROM credits JOIN accounts`, before the update of `accounts`, is refused with `contention` beside 200 writes a second.

**Cause.** The insert is staged with the constant rows, which are never repaired, so each write to `accounts` would restart staging.

**Failed attempt.** Staging it by the keys of `accounts` made it land. A second tester then found that the hash join reversed the lines of one account, and so their identifiers. SQL does not promise that order, but psql kept it, so the change was undone. A fix needs an ordinal for the constant rows.

**Test.** `TestInsertThatJoinsCopyDataToAnUpdatedTableIsRepairedByKey` in internal/engine/shadow, an expected failure.
