# A recorded read masks a stored value as generated

This bug is open. It was found by reading the fix of bug-recorded-dry-run-refused.md.

**Symptom.** A dry run gives row 1 `due_at = now()`, moves row 2 into a filter, reads the stored `due_at` of row 2, and rolls back. The file lands after a customer changes that value. A random column has the same result.

**Cause.** `maskGeneratedValues` treats each value of such a column as generated if the read lacks it without the writes. It also lacks the stored values of rows that only the writes select.

**Options, none of which was built.**

- After the rollback, look up each such value in its table on the branch, and assert those that exist. That scans the table unless the column has an index.
- Mask only if the writes cannot bring a stored row into the result. The proof must cover filters, joins, `LIMIT`, triggers and policies.
- Mask only the transaction's time and drawn keys. That refuses every dry run that shows a random default.

**Test.** `TestKnownIssuesOfRolledBackDryRuns`, as an expected failure.
