# Reports kept a revoked table's keys and values

Found by an independent model tester.

**Symptom.** After a REVOKE, an `overwrite` refusal still showed a row's values, and a seal listed the key of a row that was inserted later.

**Cause.** Only samples were filtered by the role's present privileges.

**Fix.** The same filter now covers the keys of conflicts, and the keys and the message of a refusal.

**Cost.** Such a refusal loses its whole message. A table that is dropped and created again, as by the restore of that table alone, hides its earlier rows.

The same tester suspected that a new table with a revoked table's name reveals the old rows, and it did. A rehearsal now stores the OIDs that its tables had on the branch, and an upgrade stores the present ones for earlier rehearsals. A second tester found that a table which was replaced before the landing hid the landing's rows too, so those follow the last rehearsal. Names alone still decide after the restore of a dump, and for a table that only the landing touched (`TestTableWithTheSameNameRevealsNoEarlierRows`).

**Tests.** `TestKeysAndValuesOfRefusalsFollowCurrentPrivileges` in internal/interfaces/api.
