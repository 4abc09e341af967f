# A credit from COPY was refused without being staged

Found by an independent model tester.

**Symptom.** `INSERT INTO ledger SELECT ... FROM credits JOIN accounts`, before the update of `accounts`, was refused with `contention` beside 200 writes a second.

**Cause.** The insert was staged with the constant rows, which are never repaired, so each write to `accounts` would have restarted staging.

**Fix.** A statement that reads a table which the rehearsal updated is not staged with the constants.

**Cost.** Such an insert needs a derived table. Not measured.

**Test.** `TestInsertThatJoinsCopyDataToAnUpdatedTableIsRepairedByKey` in internal/engine/shadow.
