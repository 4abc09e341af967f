# A series changed a row twice after two rows had exchanged their keys without a leader

**Found by** reading the code. A test then exchanged the keys 20 and 3000 while no server ran, and the series credited one row twice.

**Cause.** The only evidence for the commits that the change feed had missed was the set of keys, which an exchange leaves unchanged. For the same lack of evidence, an ordinary delete during an interruption stopped the series, and so did any transaction of over 64 MiB.

**Fix.** A series stores a snapshot and the slot's `restart_lsn` once the feed's earlier commits are judged. After an interruption it reads the physical WAL from there, across timelines. Under `wal_level = logical`, the record of an update has the old key only if that has changed.
A committed transaction that the snapshot lacks stops the series if it has such a record, truncates the table, or inserts several keys that it has deleted. Without one, remaining keys may have been added or removed if the missed commits have only inserts, or only deletes. A transaction that is too large for the feed counts as an interruption.
If the WAL is gone, the series continues only if no remaining row has an `xmin` after the snapshot.

**Failed attempts.** The first rule stopped at any transaction with two deletes and two inserts, and so at one that replaced landed rows by new ones. It now compares the keys. Each stored position first repeated the layout of every partition, as an independent model tester found, and now omits unchanged ones. The same tester moved a row into another partition, onto a key that an earlier transaction had deleted, which left the list equal. The flag of that move now counts, and so does any key that one transaction deletes and another inserts. The first fix also accepted a delete and an insert in separate missed transactions, as the feed does. A model reviewer showed that the list had stopped such a move before, so it does again. These were not built:

- Logical decoding from the slot. A failover loses the slot unless it is synchronized.
- A trigger. It would run in customers' transactions, block `ALTER COLUMN ... TYPE` of the key or fail after it, and miss new partitions and transactions that are already open.
- The lock bit `KEYS_UPDATED` for tables with `REPLICA IDENTITY FULL`. An earlier `FOR UPDATE` also sets it, so the two tuples' keys are compared instead.

**Cost.** One small record every 5 s, and after an interruption the transfer of the WAL since about 15 to 30 s before it, on one more WAL sender. Neither was timed. A harmless update of a key, within the landed range, now stops the series if it happens during an interruption or in the 5 s before it. So does a missing segment under traffic: an independent model tester showed that a `CHECKPOINT` after a promotion removes it if `wal_keep_size` is 0. Continuing without the evidence would restore the wrong result, so that setting is now required, and `doctor` reports it.

**Still open.** A delete, and an insert under another key in a later transaction, write the same WAL as an unrelated delete and a new row. No evidence can separate them, so they stop a series only if both happen during one interruption.

**Tests.** `TestSeriesStopsAtKeysThatAreExchangedWithoutALeader` and `TestSeriesExaminesTheMissedCommitsAfterAFailover` in test, and `missed_commits_test.go` in internal/engine/series.
