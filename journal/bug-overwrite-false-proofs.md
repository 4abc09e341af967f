# The overwrite rule accepted false proofs

Found by an independent model tester.

## How it showed

A price list from a temporary table, applied with an unqualified subquery, replaced a customer's price. So did a constant beside `tableoid`, a CTE, a cursor,
`FILTER`, an outer `LIMIT`, an early `RETURN` or `FOREACH`, a sum of staged constants, the enum label `'tomorrow'`, and dynamic SQL beside a conditional or disabled trigger.

## Cause

The proofs reused the footprint's over-approximations, and assumed that every construct which they did not know preserved a proof.

## Fix

- A name that is not resolved for certain proves no read.
- A query reads its rows only if a known consumer uses all of them, or its one row. Later writes, loops and other parameters end the equality of two conditions.
- A value follows from current data only through a list of node types, and through built-in functions. An aggregate has no exemption of its own.
  Each element of an array, a row or a JSON object must follow from it: another tester replaced a field by `ROW(id, 500)`.
- The blind writes of a cursor count for every later statement.
- A trigger derives a column only if it is enabled in all partitions and assigns it unconditionally, or under `IF TG_OP = 'UPDATE'`.

## Failed attempts

None.

## Cost

Writes that lost their proof are compared at run time, and count towards the limit of 2 million rows. One of them is a total that is recomputed from a table
to which the proposal adds constants. It is refused if a customer changed the total and the sum stayed the same.

## Test

`TestOverwriteRuleRejectsFalseProofs` and `TestOverwriteRuleCoversConstantFields` in internal/execution.
