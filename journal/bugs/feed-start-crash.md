# Starting the change feed crashed the primary

Found by an independent model tester, who stopped the leader and rolled back a transaction while the next one created its slot.

**Symptom.** The WAL sender of PostgreSQL 18.6 got SIGSEGV in `CREATE_REPLICATION_SLOT`, and the primary ended every session.

**Cause.** When `logical_decoding_work_mem` is reached, version 18 discards the changes of an aborted transaction and marks its
subtransactions as streamed. Their abort record then calls pgoutput's `stream_abort`, whose cache does not exist in an unfinished slot.

**Failed attempt.** A limit of 1 TB during the creation avoided that code, but left the WAL sender's memory without a bound. A large
enough transaction would have crashed the primary through the kernel's out-of-memory killer instead.

**Fix.** The slot is created with `debug_logical_replication_streaming = immediate`. PostgreSQL then discards no aborted transaction, and
writes every change to disk at once. The setting returns to `buffered` before streaming starts.

**Cost.** Changes are decoded more slowly while the creation waits for its second set of transactions: about 0.4 s for 20,000 rows.

**Test.** `TestLargeRollbackDuringSlotCreationCrashesNothing` in `internal/cluster/changefeed` requires that the changes went to disk.
