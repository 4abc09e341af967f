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
`pg_dump --table` includes the log trigger without its function, so its restore reports an error. No fix was attempted.

## Cost

None for a write that is logged.

## Test

`TestOwnerCanWriteAfterRestoringADumpOfAStagedJob` and the expected failure `TestTableDumpOfAStagedJobOmitsItsTrigger` in internal/engine/shadow.
