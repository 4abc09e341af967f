# An undo after a migration lost or changed values

An independent model tester found five cases.

**Symptom.** An undo deleted a row with a customer's later write in an added column. After a column's type had changed, it restored a time that was five hours off, and 13 cents for 12.75. Under `extra_float_digits = 0` it overwrote a later write to a `real`, and under `array_nulls = off` it restored a NULL element as text. After an enum label was renamed and reused, it restored the new one.

**Cause.** It compared only the columns that the landing had stored, read their text as the present type, and compared values as the role's settings print them.

**Fix.** A row to delete must have NULL or `attmissingval` in each added column. Stored rows have their types and the OIDs of their enum labels, and a value of a converted column is not restored. The file sets `extra_float_digits` or `array_nulls` if any role has an inexact value.

Failed attempt: testing this only when the file is written. A second tester migrated between the submission and the landing, so the file now has a check of each table's columns.

Failed attempts to refuse less, which a third tester broke: taking a constant default for the initial value after a rewrite, although it can have been set later, and accepting a wider `numeric`, although `USING` can scale it.

A fourth tester changed a composite type, and reused a label inside an array of a domain. Types are now described at every depth. That tester also showed that a plainly widened `numeric` was refused.

`ALTER COLUMN ... USING` both changes the column's row in the catalog and rewrites the table, so stored rows have a version of each. The check `values_not_converted` fails if both have changed, also if the type has not. A new modifier is accepted if the table was not rewritten.

For `USING` on a key that becomes another integer type, see [bugs/undo-widened-key.md](undo-widened-key.md).

Rows of schema version 28 have neither version, so no conversion was noticed for them. The check now compares with the table's creation: the column's `xmin` in `pg_attribute` with that of `ctid`, and `relfilenode` with the OID. Comparing with the landing's transaction ID was rejected, because a migration can get its ID before a landing and convert the column after it. A restore from a dump still hides an earlier conversion from such rows, and a harmless migration before the landing refuses their undo until that query is deleted. Both are expected failures.

**Cost.** An unrelated change of a column together with a rewrite, such as `SET NOT NULL` and `VACUUM FULL`, refuses an undo until its author deletes that query. An undo of inserted rows is refused after a column was added with a volatile default, backfilled, or rewritten with its table. The check of the columns reads the catalog, so an undo cannot use `shadow`. Any change of a written table's columns needs a new file.

**Test.** `migrations_test.go` in `internal/generate/undo`.
