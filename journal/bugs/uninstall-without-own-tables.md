# Uninstall reported success and left its triggers

Found by an independent model tester.

## How it showed

In a copy from `pg_dump --exclude-table='pgland*.*'`, every write failed. `uninstall --force` printed "pgland is uninstalled", and the writes still failed.

## Cause

A missing `pgland.migrations` counted as no installation.

## Fix

The function `pgland.capture_row` now also identifies an installation. `uninstall --force` removes it, and the errors of `init` and a plain `uninstall` name that command.
A user's schema named pgland is still left alone.

## Cost

None.

## Test

`TestUninstallRemovesARestoreWithoutPglandTables` in internal/cluster/install.
