# A swap failed dumps, and made others unrestorable

**Found by** independent model testers, except the third row, which a test of the fourth showed.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A `pg_dump` that began just before a swap failed. | It takes its snapshot before its locks. | The swap waits for a session named `pg_dump` that is not copying yet, on every node, and looks again before its commit. | `TestSwapWaitsForADumpThatHasNoLocksYet` |
| A dump during the wait for snapshots failed to restore with `23502`. | It had the placeholder, a row of NULLs. | A staged row carries the marker. Only a copy without rows, or one that has lost its marked row, gets a placeholder. | `TestDumpOfAStagedJobCanBeRestored` |
| A dump between the swap and the cleanup failed to restore, or had garbage in the replaced table. | That table has the old rows, but lacked the lengths of dropped columns and the values of added ones. | The copy gets both. | `TestReplacedTableCanBeRead` |
| A dump that had a placeholder, such as that of an emptied partition, reported an error for the copy when it was restored. | The row of NULLs violates the copy's constraints. | The copy is listed as a configuration table of the extension `plpgsql`, with a condition that `pg_dump` applies to its rows. | `TestDumpOfAStagedJobThatEmptiesAPartitionCanBeRestored` |
| In a dump from between the swap and the cleanup, restored without privileges, the swapped table was unreadable. | The restored guard used pgland's schema. | It first requires the OID of its job's gate. | `TestGuardInARestoredDumpIsInactive` |

**Cost.** If a repair deletes the marked row, or an empty partition gets its first row, the landing waits for old snapshots once more.

**Rejected.** A copy without constraints would lose its replica identity and still have its partition bounds and domains. A schema that `pg_dump` skips would fail `pg_upgrade`.

**Not fixed.** A dump whose `--extension` options leave out `plpgsql` still has the placeholder. A dump still fails if it begins on a standby that has yet to replay the swap.
