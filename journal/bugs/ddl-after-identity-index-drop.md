# The command after DROP INDEX failed with pending trigger events

Found by an independent model tester.

## How it showed

A transaction with pending trigger events dropped a `REPLICA IDENTITY` index. Its next `DROP INDEX`, `RENAME COLUMN`, `CREATE POLICY` or `CREATE TRIGGER` failed with 55006.
In `REPEATABLE READ`, after another session's `GRANT`, the first `DROP INDEX` failed too.

## Cause

The [first fix](drop-index-with-pending-trigger-events.md) omitted the keyless triggers only while the table moved out of `pgland_keyed`. The next event tried to add them,
which needs `ALTER TABLE`. `enrol_outdated_table` always tried.

## Fix

Both paths call `create_triggers_unless_in_use`, which tolerates `object_in_use`. The commit gate's triggers are never omitted, and a proposal still gets the error.

## Cost

The table is outside the change feed until a server or `init` enrols it again. Adding the keyless triggers to an enrolled table takes a subtransaction.

## Test

`TestSchemaChangesFollowAnIndexDropWithPendingTriggerEvents` in internal/cluster/install.
