# Two exemptions covered writes that they did not name

Found by an independent model tester.

## How it showed

`pgland:overwrite orders_test.note` also exempted the sibling partition. A function in a trigger's `WHEN` clause set a constant, and passed under the exemption of `balance = balance * 2`.

## Cause

Directives were stored by the root table. The analysis took a `WHEN` clause for trigger code, but PostgreSQL evaluates it at the statement's trigger depth.

## Fix

Directives are stored by table and leaf. `shadow` does not know a row's partition, so it declines where such a directive could matter. A `WHEN` clause is analysed at the depth of the write that fires it, also for a compiled trigger.
`pgland declare overwrite` already rejected a partition.

## Failed attempts

None.

## Cost

Not measured.

## Test

`directive_for_partition.txtar` and `write_in_trigger_condition.txtar` of `TestCases` in internal/engine/overwrite.
