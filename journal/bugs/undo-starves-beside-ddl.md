# An undo does not land beside frequent DDL on other tables

Found by an independent model tester. **It is open, and no fix was built.**

**Symptom.** Beside a table that is created and dropped five times a second, an undo is rehearsed again and again. The same inverse in plain SQL lands.

**Cause.** Its checks read `pg_attribute`, `pg_class` and the catalogs of types, and such a read conflicts with any schema change.

**Considered.** A trace narrows a catalog's read to the relations whose OIDs the scan names. These checks also search by file node and through types, so exempting them needs a proof that the seal covers those objects.

**Test.** `test/openbugs/undo/undo_starves_beside_unrelated_ddl.sh`.
