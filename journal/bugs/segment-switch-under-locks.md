# A landing kept its locks while a WAL segment switch was flushed

Found by `TestDatabaseFaults`, which failed in one of three CI runs.

**Symptom.** One lock wait took 58 to 64 ms. The landing slept at the lightweight lock `WALWrite`, and customers whom it did not block stalled equally long.

**Cause.** A landing's commit is asynchronous, and a preloaded library that logged each WAL write and sync of a landing's backend logged none in a whole run of that test.
A backend also takes `WALWrite` when it needs a page of full WAL buffers. The test's nodes had 4 MB of those, the default for 128 MB of `shared_buffers`.
The fault `empty_disk_standby` takes a base backup, which switches the segment. That pads up to 16 MB, and then flushes the segment under the lock. No signal ends the wait.

The failed run's WAL was not kept, so its switch is inferred. The mechanism was measured on plain PostgreSQL 18, on a disk and a busy machine.
One session committed asynchronous inserts for 5 s beside ten calls of `pg_switch_wal()`, and another sampled it about every millisecond. Each size ran twice.

| `wal_buffers` | Samples at `WALWrite` | Longest insert, in ms |
| --- | --- | --- |
| 4 MB | 48, 32 | 86, 53 |
| 16 MB | 0, 0 | 24, 40 |
| 64 MB | 0, 0 | 17, 24 |

**Fix.** A transaction cannot foresee a switch, or write without WAL, so only the size of the buffers prevents the wait. `pgland dev` sets 64 MB, the manual lists that
among the settings of every node, and `pgland doctor` warns of less. The code and limits of `TestDatabaseFaults` are unchanged, but its nodes get that setting.
**An attached cluster with smaller buffers still has the wait.**

**Cost.** Up to 60 MB of shared memory on each node. A disk that stalls for as long as it takes to fill the buffers still prolongs a wait.

**Tests.** `TestSegmentSwitchDoesNotFillTheWALBuffers` in internal/dev/devcluster counted 2,636 waits for full buffers without the fix, and its case with 4 MB is expected to fail. `TestUnsuitableSettings` in internal/cluster/doctor.
