# A fence that does not wait for replication

## Problem

A customer holds [the gate](commit-gate.md) until its commit is visible, which includes the wait for a synchronous standby. With standbys 30 ms away, no
fence could close it within its deadline. A prepared transaction on an unrelated table did the same, for as long as it existed.

## Options

| Option | Result |
| --- | --- |
| A gate for each table | A prototype added 23% to the customers' CPU time instead of 14%. It does not help a predicate on a table that most transactions write. |
| A second session's waiting request for the gate | No change for customers. But that session can die just before the landing's commit, so P2 would depend on timing. Not built. |
| Validation by the rehearsal's footprint | It does not hold for a predicate on `now()`, and covers the whole time since the branch point. Not built. |
| Validation by the SQL's literals alone | Without a baseline, every update of a table conflicts with a predicate on any column but the key. Not built. |
| **A barrier, and the footprint that early steps already use** | Chosen. It adds no analysis. |

## Results

Three nodes, a server and 500 customer commits a second shared 4 cores of a busy machine. A proxy added 30 ms to the standbys' round trip. Each cell has the
median and the maximum time from submission to verdict, in **one run** of 20 s.

| One-row proposal | Gate | Barrier |
| --- | --- | --- |
| By key, which closes neither | 0.49 and 0.99 s | 0.68 and 1.16 s |
| With a check of a range of a busy table | No verdict in 40 s | 0.80 and 1.30 s |
| With a search of 300,000 rows | 19 s, in its 21st attempt | 1.88 and 2.37 s |

A second run, on a later commit, had maxima of 1.17, 1.20 and 2.89 s. **The search misses the target of 2 s,** although its first attempt commits.

Every customer transaction pays 4,900 instructions for passing the barrier, also while no landing uses it. A shorter test in `pass_gate` saved 2,500 of them.

## Decisions

- **The gate stays the default.** It needs neither an analysis in the landing's transaction nor the change feed, and it lands a proposal whose reads change all the time.
  The threshold of 10 ms is an estimate. The two were not compared at 60,000 writes/s.
- **The barrier is a view.** The only cheap way to take and release a lock in SQL is a function such as `pg_indexes_size`, whose `ACCESS SHARE` conflicts
  only with `ACCESS EXCLUSIVE`. Standbys replay that lock, so a table would make their replay wait for a `pg_dump`.
- **`SyncRep` does not prove a commit.** `PREPARE TRANSACTION` waits there too, and its commit passes no barrier. `list_prepared_writes` therefore finds such
  transactions by their IDs. They can take no further lock, so their tables are known.
- **A view reads its target rows before the statement locks them,** but the footprint relies on those locks. A key that appears inside the fence is therefore a conflict.
- **A transaction from before an upgrade can run a cached `pass_gate`** without the barrier. A leader waits for the writers of its first sample.

A session that waits for the barrier counts as stopped. That is wrong for one that took the gate early, then queries `pgland.barrier` in a savepoint, catches
a timeout and commits, all during one fence. No test covers that.

## Thousands of partitions

The fence looked a key up in a `LATERAL` subquery, so PostgreSQL planned and locked every partition. The lookup now repeats the keys as constants. With 4,400
partitions, an update of a busy row had no verdict after 40 s. Its first attempt now commits, in 60 to 180 ms. Loading the catalog also scanned `pg_inherits` once for
each table, which took 1.2 of its 1.8 s.
From submission to verdict, the first proposal after the partitions' creation took 3.6 s, and the next 1.4 s. The first loads the catalog on a branch and on the primary.
