# A landing filled the default tablespace

An independent model tester found it.

**Symptom.** The written table was in a large tablespace, and the default one had 53 MB free. Staging filled it with derived tables, the attempts in place filled it again with `captured_rows`, and customers' inserts failed with 53100. On a full disk, `status` and `doctor` reported nothing.

**Cause.** `list_volumes` measured only `pg_wal` and the written tables' directories, and a landing in place measured nothing.

**Fix.** `list_volumes` includes the default tablespace. Before a landing in place that captures 20,000 or more row images, their size is estimated from the tables' statistics, and it is refused if they do not fit. `status` and `doctor` report less than 16 MB on the primary.

**Cost.** Staging needs `min_free_gigabytes` in the default tablespace too. Without a node agent, `status` and such a landing run `stat` once. The time is not measured.

**Test.** `TestVolumesIncludeTheDefaultTablespace` in `internal/engine/shadow`, `TestLandingIsRefusedIfItsCapturedRowsExceedTheFreeSpace` in `internal/engine/landing`, and `TestFullDiskIsAnError` in `internal/cluster/doctor`.

## The estimate omitted TOAST values

A table's statistics do not include them, so 40 rows with 8 MB of images passed with 6 MB free. The rehearsal now records the length of the rows that it lists, extrapolated to all writes of each leaf table. The landing uses the greater estimate, and also checks the space from 4 MB of images on. `TestEstimateOfCapturedRowsIncludesToastValues` shows it.

**Rejected.** The average size of the TOAST table would refuse a change of narrow rows in a table with a few very wide ones.

**Cost.** A landing with few but wide rows measures the free space too; the time is not measured. A value that the landing [omits](uninterruptible-work.md) counts as well.

**Not covered.** The space is not watched during the attempt, so rows that have grown since the rehearsal can exceed it. `TestAttemptEndsBeforeItsCapturedRowsExceedTheFreeSpace` is the expected failure.
