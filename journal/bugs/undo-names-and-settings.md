# An undo depended on settings and names that had changed

Found by independent model testers.

**Symptom.** Only one of two updates was reverted after `SET TIME ZONE`, a `regclass` value came back as another table, and a deleted row returned into a new column or table with the old name.

**Cause.** Rows were captured under the proposal's settings, and versions are linked by their text. The stored description of a table had only names.

**Fix.** The capture fixes `TimeZone`, `bytea_output` and `search_path` too, and so does the listing of a `shadow` landing. Stored rows have the table's OID and the columns' numbers. For rows that were stored without them, the order of the columns must be unchanged.

**Cost.** Reports show times in UTC. A landing cannot be undone after its database was restored from a dump. For rows of schema version 28, a new table with the name and the columns of a renamed one is still not noticed.

**Test.** `TestUndoDoesNotDependOnTheSettingsOfTheLanding` and `TestUndoNoticesThatANameWasReused` in `internal/generate/undo`.
