# A plain insert hid the search of a later one

Found by an independent model tester.

**Symptom.** A customer changed a unique email in a table of 120,000 rows, and the old one then appeared in an upsert's source. The landing inserted it again if the file first inserted an unrelated row.

**Cause.** `describeKey` decided by the first inserted row alone that the file does not search for the keys that it inserts. Only deletes then counted against an insert that the rehearsal had not made.

**Fix.** It examines the first 1,000 rows, and assumes a search beyond them.

**Cost.** A file that searches a large table by a unique key, and inserts 1,000 other rows or more, is refused if it inserts a further key after any update of that table. No time was measured.

**Still open.** By the code, the search is not noticed if the rehearsal's upsert inserts no row at all.

**Test.** `TestCases/upsert_after_plain_insert.txtar` in `internal/engine/overwrite`, which landed before the fix.
