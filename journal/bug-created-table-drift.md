# A created table's rows escaped the drift limit

Found by an independent model tester.

**Symptom.** A rule with `max_rows = 20` approved `CREATE TABLE AS` of 1 rehearsed row, which landed with 5,000.

**Cause.** Only a rehearsal counted the rows.

**Fix.** A landing compares the transaction's statistics of inserted rows with the limit. They include inserts that were rolled back, so it scans the tables before it refuses. It also scans them if the file has deleted from one, or one is partitioned.

**Test.** `TestDriftLimitAppliesToTheRowsOfACreatedTable`.

**Cost.** One more round trip inside the fence for a file that creates a table, and the scan in those cases. Not measured.
