# Two settings of branches did not fit the primary's

An independent model tester found both.

**WAL segments of 64 MB or more.** No server of a branch host started, because the default `min_wal_size` is less than two segments. Branches now get two segments. They recycle none, so nothing else changes.

**Prepared transactions.** A branch's `max_locks_per_transaction` was the primary's lock count divided by 30 processes, but PostgreSQL also multiplies it by `max_prepared_transactions`. With 1,000 of those, the lock table had 4.5 million entries. The divisor now includes them.

**Cost.** None is expected, and none is measured.

**Test.** `TestHostFollowsAPrimaryWithLargeWALSegments` and `TestPreparedTransactionsDoNotMultiplyTheLockTable`.
