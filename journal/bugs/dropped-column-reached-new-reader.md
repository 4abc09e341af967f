# A dropped column's values reached a new reader of the table

Found by an independent model tester.

**Symptom.** After `DROP COLUMN ssn` and a grant on the whole table, an agent saw that column's values in its old report and rows.

**Cause.** No stored column was compared with the catalog for a viewer who can read the whole table.

**Fix.** A stored column is hidden if its number is dropped. After the restore of a dump, which renumbers columns, it is hidden unless its name exists. A tester showed that this revealed a column that another of the same name had replaced. The event trigger therefore records each drop, and after a restore a table with a later drop is hidden whole. The keys and the message of a refusal on a written table are hidden with it.

**Cost.** Nobody can read a dropped column's stored values through pgland, not even a superuser.

**Tests.** `TestReaderOfAWholeTableSeesNoValueOfADroppedColumn` in internal/interfaces/api.
