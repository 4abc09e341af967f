# Translations lost a setting or changed an order

Found by an independent model tester.

**Symptom.** Schema statements ignored `set_config('TimeZone', ...)`. An insert into a temporary table moved past the rename of an enum's value. A loop whose `COMMIT` was ignored credited 110 rows instead of 201. A trigger with a refresh counted as a change of a setting.

**Cause.** Settings were examined only before another data change, and every opaque statement counted. Constants were assumed to keep their meaning. PostgreSQL reads the rest of a loop's query at its first `COMMIT`.

**Fix.** The code that a data change can invoke is searched for settings before any later section. Constants of the application's types do not move past a statement that can change them. `COMMIT` is refused in a loop whose query can reach a volatile function.

**Cost.** Not measured. Those files are refused.

**Tests.** `TestMigrationLandsSeveralDataChangesBesideNewRows` in test, `TestMigrationRejectsAStatementWithItsLine` in internal/sql/proposal, and `TestCommitInALoopOverAVolatileQueryIsRefused` in its scripttest.
