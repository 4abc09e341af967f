# A retried try used the session state of the try before it

**Found by** an independent model tester: 3,000 rows landed with the identifier of a batch that had been rolled back, and a loop skipped the rows that an earlier try had fetched.

**Cause.** A try keeps the preparation, but `ROLLBACK TO SAVEPOINT` restores neither `currval` nor a cursor's position. The same holds for the random seed and for the sequence of a temporary table.

**Fix.** A file that can use such state, or has code that the analysis does not see, gets a new transaction instead of a new try. A PL/pgSQL body that uses a cursor which it did not open now also keeps its position among the steps. Each execution discards the `currval` of a dry run.

**Cost.** Such a file repeats its preparation after each interruption.

**Test.** `TestInterruptedTryLeavesNoSessionState`.
