# REINDEX DATABASE blocked every write

Found by an independent model tester.

## How it showed

Beside one open write transaction, `REINDEX DATABASE` or `VACUUM FULL` blocked the writes to every table.

## Cause

Each writer holds `ROW EXCLUSIVE` on `pgland.commit_tickets`. The command waits for that table, and later writers queue behind it.

## Attempt

Two other kinds of relation were tried on plain PostgreSQL 18. `REINDEX DATABASE` skips a partitioned table, but `VACUUM FULL` waits for it.
Both skip a view, and a deferred statement trigger on a view with an `INSTEAD OF` trigger fires at the commit.
The view was not built into pgland. It replaces the gate's trigger under open transactions, and its upgrade, restore and cost are untested.

## Fix

The event is queued on `pgland.gate_tickets`, a partitioned table without partitions. The view was rejected: its trigger must fire always,
no command sets that on a view, and so a dump could not restore it. A database-wide `VACUUM FULL` therefore still blocks writers. That has no test.

The old table stays, because dropping it would make an upgrade wait for every open write transaction. An upgrade under four pgbench clients failed no transaction.

## Cost

Single-row updates a second from one pgbench client, prepared, `fsync=off`, PostgreSQL 18.6, three cores of a busy machine, in alternating runs of 4 s:

| Table | Runs |
| --- | --- |
| Ordinary | 4,913, 4,650, 4,706, 3,351 |
| Partitioned | 4,575, 5,068, 4,535, 3,544 |

The difference is below the noise.

## Test

`TestReindexDatabaseWaitsForNoWriterOnATableOfPgland` in internal/cluster/install.
