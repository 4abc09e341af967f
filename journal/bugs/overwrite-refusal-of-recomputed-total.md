# A total that a trigger recomputed was refused as an overwrite

Found by an independent model tester. The property test found the second case.

## How it showed

A proposal deleted an item that a customer had changed. A trigger recomputed the order's total, and the landing was refused with `overwrite`.
So was a constant after `SET balance = balance + amount`, if only that amount had changed.

## Cause

No column counted as current data in a function or a trigger, because its one analysis stands for later calls too. The original value was not recorded before an addition.

## Fix

Such a column is current unless any statement of the file can store a constant in it. That is verified after the last statement, and the file is analysed again if it fails.
The original value is recorded before the addition of anything but a literal.

## Failed attempts

An independent model tester lost a deposit with the first version: a constant reached a generated column, or another table by `ON UPDATE CASCADE`, and a function copied it from there.
Such columns now count as holding the constant, as do those of `SET NULL` and `SET DEFAULT`. Another tester showed the same through an inheritance parent, which now has the constants of its children.

## Cost

At most a further analysis, whose time is not measured. The refusal remains if the file has writes that the analysis cannot see.

An independent model tester's total is still refused in a new row, because the file sets a constant in another row of the summed column. The analysis cannot tell which rows the sum has.

The property test shows two related refusals, which are open. Both need an earlier write of the same row by the proposal, with another value than in the rehearsal.
If that write changes the key, the row has no counterpart. If a still earlier one wrote another column, the original value is not recorded.

## Test

`TestOverwriteRulePassesRecomputedTotals` and `TestOverwriteRuleFollowsConstantsToDependentColumns` in internal/engine/execution. `TestOverwriteRuleKnownBugs` has the changed key.
