# A recorded read masked a stored value as generated

It was found by reading the fix of bugs/recorded-dry-run-refused.md.

**Symptom.** A dry run gives row 1 `due_at = now()`, moves row 2 into a filter, reads the stored `due_at` of row 2, and rolls back. The file landed after a customer changed that value. A random column had the same result.

**Cause.** `maskGeneratedValues` treated each value of such a column as generated if the read lacks it without the writes. It also lacks the stored values of rows that only the writes select.

**Fix.** The landing verifies each masked value. If the column's expressions use only constants and the transaction's time, the value must equal one of them, and the client's value must equal one of them at the branch's time. With a random or other clock function, the file repeats the writes twice, and the value must differ between the executions or equal one of the expressions. A value that `RETURNING` pinned is accepted too; the first version overlooked that.

**Rejected without being built.**

- After the rollback, look up each such value in its table on the branch, and assert those that exist. That scans the table unless the column has an index.
- Mask only if the writes cannot bring a stored row into the result. The proof must cover filters, joins, `LIMIT`, triggers and policies.
- Mask only the transaction's time and drawn keys. That refuses every dry run that shows a random default.

**Test.** `TestStoredValueThatOnlyDryRunSelectsIsNotMasked`.

**Cost and open cases, by the code.** Such a stored value refuses the file even if it has not changed. A dry run that shows a random value runs twice, and can be refused if a value repeats, as a random boolean or a rounded `clock_timestamp()` does. A stored random value is still masked if a generated one has its position at landing and the rest of the result is equal.
