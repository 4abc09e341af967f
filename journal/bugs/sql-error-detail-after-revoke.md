# A constraint violation quoted its row after a `REVOKE`

Found by an independent model tester.

**Symptom.** The refusal still showed the whole row after the role had lost `SELECT`.

**Cause.** Only refusals with keys were filtered.

**Fix.** The API removes the error's detail unless the role can read its table, or a partitioned table above it. The primary message stays, because a role that can only insert needs it. The detail stays if the table no longer exists under its name and is in no rehearsal's report, as for a temporary table.

The first fix missed a foreign key's referenced table, because the error has the referencing one. The role must now also read it if the message names it and the constraint in double quotes, as the English messages do (`TestRevokeHidesTheReferencedKeyInAnSQLError`).

bugs/error-detail-of-renamed-table.md replaces the matching by name.

**Test.** `TestRevokeHidesTheRowInAnSQLError`.

**Cost.** Up to two more queries when such a refusal is read. Not measured.
