# A concurrent DROP SCHEMA stopped init and uninstall

Found by an independent model tester.

## How it showed

Both commands stopped halfway with 3F000 if a customer dropped a schema meanwhile. A second run completed them.

## Cause

They list the tables by name, and then lock each. Only 42P01 counted as a dropped table.

## Fix

3F000 counts too. Skipping alone would leave the tables of a renamed schema unenrolled, so `alterTables` lists the tables again after a missing name.

## Cost

One more listing after a concurrent drop or rename.

## Test

`TestInstallAndUninstallTolerateAConcurrentChangeOfASchema` in internal/cluster/install.
