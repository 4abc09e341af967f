# Stored rows showed NULL for a virtual generated column

Found by an independent model tester.

**Symptom.** `pgland rows` and the report's samples showed NULL before and after a write, on PostgreSQL 18.

**Cause.** A trigger's record has no value for such a column.

**Fix.** The column is left out. Computing it would run the user's expression in the capture trigger, as a superuser.

**Cost.** Rows that schema version 28 stored still show NULL.

**Test.** `TestStoredRowsOmitVirtualColumns` in `internal/generate/undo`.
