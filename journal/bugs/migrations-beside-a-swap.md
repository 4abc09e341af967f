# Customers' commands failed beside a `shadow` landing

**Found by** independent model testers.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `ALTER TYPE ... ALTER ATTRIBUTE` failed with `0A000` just after the last live column of that composite type was dropped. | The copy and the workspaces still had the column. | Before `ALTER TYPE` and `ALTER DOMAIN`, the event trigger drops a job's tables that have such a type once no other table has it. The job starts again. | `TestCompositeTypeCanBeAlteredDuringStaging` |
| A transaction that held one of several swapped tables and then locked it exclusively got `40P01`. | After a failed try, the swap held a weak lock on each table in order to pass its own queue. PostgreSQL at once fails whoever must wait for a session that waits for it on the same table. | The fence waits for one table, on which it holds nothing, and takes the others with `NOWAIT`. Each failure chooses another table. | `TestCustomerThatUpgradesItsLockDuringALaterTryLosesNoDeadlock` |
| `DROP TABLE` failed with "tuple concurrently updated". The differential test had met that once, without a known cause. | The setup and the cleanup renamed the table's TOAST table without a lock. | The cleanup locks the table in `ACCESS SHARE` mode, and the setup [renames nothing](pg-upgrade-after-swap.md). | `TestTableCanBeDroppedDuringTheCleanup` |
| After the swap of a job that had started again, a rewrite of the table failed with `42P07`. A model found that by reading. | The first job's cleanup restored the name of the TOAST table, which the second job needed. | Only the last job of a table restores it. | `TestTableCanBeRewrittenAfterTheSwapOfARestartedJob` |
| A `COPY TO` that waited for the swap's lock failed with `XX000`. | The swap gave way only eight times. | It always gives way to `COPY TO`, `VACUUM FULL` and `CLUSTER`. | `TestSwapGivesWayToACommandThatItCouldFail` |

My first fix of `ALTER TYPE` dropped such tables for a command on any type, which then waited for a running dump. A second tester found that. It now applies only to the types that the command's text names (`TestUnrelatedAlterTypeLocksNoTableOfAJob`).

**Rejected.** Removing the copy's dependency on the type would leave rows in an outdated layout for a dump to read. Without the lock queue, two busy tables that customers lock in opposite orders are never swapped.

**Cost.** A table that customers copy without a pause on the primary is not swapped. A swap of several busy tables can need one failed fence for each. Neither is measured.

## Not fixed: commands that read the marker

`COPY table TO` with a snapshot from before the swap fails with `XX000`. So do `VACUUM FULL` and `CLUSTER` while such a snapshot exists, and the build of an index on a column that was added meanwhile. `TestSwapLeavesNoMarkerThatCommandsCanObserve` shows it, as an expected failure.

| Idea | Why not |
| --- | --- |
| Let that `COPY` succeed | It would show the landing to a transaction that has seen the table without it. |
| Let `VACUUM FULL` succeed | A rewrite clears dropped columns, so that `COPY` would then succeed. Only the values of some types can be made unreadable, and a column list avoids those. |
| Make `VACUUM FULL` wait for a lock of pgland's | Every customer would queue behind it for as long as the oldest report runs. |
| Swap only when no snapshot is open | That moment never comes beside overlapping reports, and a standby can take a snapshot just before its replay. |
| Row security, which makes `COPY TO` a query that gets `40001` | Superusers bypass it, and it fails `COPY FROM`. |
