# The success of a rolled-back insert was not asserted

**Found by** the random client programs, at seed 820802 of a run of 2,000.

**Symptom.** A session inserted a row under a savepoint, rolled back, and wrote a value that depended on that success. A customer had inserted the same key, and the file landed.

**Cause.** An insert of constants has a fixed row count, so it counted as independent of the data.

**Fix.** The file repeats such an insert in a subtransaction, if it has one row, follows no other rolled-back write and draws from no sequence. A violation then refuses the proposal with its SQL error.

**Open.** Other rolled-back inserts are still not asserted. Repeating one that draws a key would change `currval` and the keys that the replay compares. Rejecting them all would require `--omit` for every dry run of an insert, and was not built. `TestSuccessOfARolledBackInsertWithASerialKeyIsAsserted` is expected to fail.

**Cost.** Such a file has dynamic SQL. Not measured.

**Test.** "the success of an insert is asserted" in `TestRolledBackWrites` failed first.
