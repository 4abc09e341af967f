# Uninstall exhausted the lock table

Found by an independent model tester.

## How it showed

With 16,000 tables and default settings, `uninstall` failed with `out of shared memory`.

## Cause

`DROP PUBLICATION` locks each membership in one transaction.

## Fix

`uninstall` first unpublishes the tables beyond `max_locks_per_transaction`, each in its own transaction, and records a schema change for each.

## Failed attempts

Dropping the event triggers first was considered and not built: a table that lost its key meanwhile would reject updates.
The first test counted locks in an event trigger, and passed without the fix, because `uninstall` disables event triggers.

## Cost

One more short transaction and table lock for each such table. After an interruption those tables are outside the change feed until `init`.

## Test

`TestUninstallLimitsItsLocksOnPublishedTables` in internal/cluster/install.
