# DROP INDEX failed with pending trigger events

Found by an independent model tester.

## How it showed

A transaction wrote a table with a deferred foreign key, and then dropped its `REPLICA IDENTITY` index. That failed with `cannot ALTER TABLE`.

## Cause

`set_publication` and `create_trigger` run `ALTER TABLE`, which rejects a table that is in use. `DROP INDEX` does not.

## Fix

For such a table, `set_publication` takes the same lock and invalidates the caches by an update of `pg_class`. The keyless triggers are omitted,
so the coverage is `none`, as after `DROP INDEX CONCURRENTLY`. A proposal still gets the error.

## Cost

The table is outside the change feed until a server or `init` enrols it again.

## Test

`TestIdentityIndexCanBeDroppedWithPendingTriggerEvents` in internal/cluster/install.
