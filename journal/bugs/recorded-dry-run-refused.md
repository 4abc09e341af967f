# A rolled-back dry run refused the file on unchanged data

Found by an independent model tester. It was a regression of bugs/recorded-rolled-back-read.md.

**Symptom.** `BEGIN; UPDATE ... SET updated_at = now(); SELECT *; ROLLBACK` before the real write caused `stale_read`. A serial key and `CREATE INDEX` in the dry run also prevented the landing. `propose` rejected a rolled-back `EXPLAIN ANALYZE`.

**Cause.** The file repeated every rolled-back write and asserted the whole result, including the values that differ in each execution.

**Fix.** The assertion replaces each generated value by a placeholder, and keeps the stored values of the same column. A value is generated if the read lacks it without the writes, and it is the transaction's time, a key that the branch drew, or in a column that the writes give only constants, times and random values. `now()` in a value that also uses data gets the branch's time and is asserted. Changes to indexes are not repeated, and `EXPLAIN ANALYZE` is repeated as its statement.

**Rejected.** Leaving out the whole column, as after the last write: a stored key beside a new one would land stale. Using the branch's time everywhere: a trigger cannot get it.

**Test.** `TestRolledBackDryRunLands`.

**Cost and open cases.** Such a read stores up to 5,000 rows or 256 KiB instead of a digest, with the optional field `new_values`. A digest remains for a larger result and after a transaction's first 100 entries, so a generated value there still causes `stale_read`. So do one in an expression or a view, other than the transaction's time, and one that a user's function computes. By the code, a stored time or random value is not asserted if its column also gets a generated one and its row is in the result only because of the rolled-back writes.
