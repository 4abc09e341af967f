# A restored shadow job was never removed

Found by an independent model tester.

## How it showed

A dump from between a swap and its cleanup was restored with `--no-privileges`, and adopted. The job's tables and triggers stayed,
and each written row added a row to `mirror_failures`.

## Cause

The adoption granted privileges only on installed objects. The cleanup waits until its `VACUUM` has marked the job's barrier all-visible, and without `MAINTAIN` that command only warns.

## Fix

The adoption grants `MAINTAIN` on the jobs' tables to the service role.

## Cost

None.

## Test

`TestSwappedJobIsRemovedAfterARestoreWithoutPrivileges` in internal/engine/shadow.
