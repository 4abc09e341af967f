# A created table's rows escaped the drift limit

Found by an independent model tester.

**Symptom.** A rule with `max_rows = 20` approved `CREATE TABLE AS` of 1 rehearsed row, which landed with 5,000.

**Cause.** Only a rehearsal counted the rows.

**Fix.** A landing counts the rows after its preparation and its cold phase. Inside the fence it adds the inserts and deletes that the transaction's statistics show since then. Those include writes that were rolled back, so if there are any, it counts again when the tables have at most 256 kB, or when the sum is outside the limit. A later rollback in a larger table can still pass the limit.

**Failed attempt.** The first fix counted inside the fence after any delete, so a pruned backup of 600,000 rows beside a hot row was refused with `contention`. It also took the inserts for a lower bound, so a backup that an exception handler had rolled back landed empty. An independent model tester found both.

**Test.** `TestCheckOfCreatedRowsDoesNotScanALargeTable`, `TestDriftLimitAppliesToTheRowsOfACreatedTable`, `TestDriftLimitOmitsRolledBackRowsOfACreatedTable`.

**Cost.** One more round trip inside the fence for a file that creates a table, and the scans. Not measured.
