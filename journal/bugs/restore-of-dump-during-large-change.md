# A restored log trigger rejected writes

Found by an independent model tester.

## How it showed

The tables' owner restored a full dump that was taken during a large change. Each write to that table failed with `only pgland can write the table`.

## Cause

The restored log function belongs to the owner, and tried to record a gap in `mirror_failures`.

## Fix

It skips that insert if the table has another OID and the function's owner is no superuser. The original table always records the gap.

## Still open

A restored table that gets its original OID by chance still rejects writes until `uninstall --force`.

## A dump of one table

`pg_dump --table` included the log trigger without its function. A job's triggers are now omitted from every dump, so the fix above matters only for older dumps.
`pg_dump` skips a trigger that is internal or has a parent. An internal one fails the owner's `DISABLE TRIGGER ALL`, and detaching a partition drops one with a parent.
So the triggers are internal on a partition, and their own parents on any other table. The cost is that `DISABLE TRIGGER ALL` on a staged partition needs a superuser.

## Cost

None for a write that is logged.

## Test

`TestOwnerCanWriteAfterRestoringADumpOfAStagedJob` and `TestTableDumpOfAStagedJobOmitsItsTrigger` in internal/engine/shadow.
