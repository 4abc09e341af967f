# REINDEX DATABASE can block every write (open)

Found by an independent model tester.

## How it showed

Beside one open write transaction, `REINDEX DATABASE` or `VACUUM FULL` blocked the writes to every table.

## Cause

Each writer holds `ROW EXCLUSIVE` on `pgland.commit_tickets`. The command waits for that table, and later writers queue behind it.

## Attempt

Two other kinds of relation were tried on plain PostgreSQL 18. `REINDEX DATABASE` skips a partitioned table, but `VACUUM FULL` waits for it.
Both skip a view, and a deferred statement trigger on a view with an `INSTEAD OF` trigger fires at the commit.
The view was not built into pgland. It replaces the gate's trigger under open transactions, and its upgrade, restore and cost are untested.

## Test

The expected failure `TestReindexDatabaseBlocksNoWriteToAnotherTable` in internal/install.
