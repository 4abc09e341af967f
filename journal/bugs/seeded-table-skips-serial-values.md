# A migration skipped the first values of a new table's sequence

Found by an independent model tester.

**Symptom.** `CREATE TABLE roles (id serial ...)` and an `INSERT` stored the keys 3 and 4, so a backfill with the keys 1 and 2 referred to no role.

**Cause.** The rehearsal's repetitions, the dry run and failed attempts each drew values, which no rollback restores.

**Fix.** Each of those transactions begins with `pgland.isolate_sequences`, whose `ALTER SEQUENCE` gives the sequence a new file that a rollback discards. It does so only while the sequence has its rehearsed position, so a sequence that customers use is not locked. Such a sequence gets no range ahead, and the verdict logs its exact position, so that a later part's branch does not continue 32 values ahead.

**Failed attempts.** None. A `setval` after each rollback could repeat a customer's value.

**Cost.** The first customer to draw a value can wait for one attempt, within the fence's limit. Staging by `shadow` can still skip values.

**Tests.** `TestMigrationSeedsANewTableFromItsFirstSerialValue` in test.
