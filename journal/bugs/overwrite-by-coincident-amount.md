# A constant passed as the rehearsed amount

Found by an independent model tester.

## How it showed

The rehearsal of `SET balance = 105` changed 100 to 105. A customer inserted a row with 100, and the landing replaced that.

## Cause

For a new row, the rule compared only the amount.

## Fix

The amount does not count if the result is the number that the rehearsal gave to every row, or if a top-level statement assigns the column without an exemption.

## Failed attempts

The first fix tested only the result. A second model tester passed it with `CASE plan WHEN 'basic' THEN 105 ELSE 205 END`. That form then still passed inside a function: see [the third fix](overwrite-by-nested-constants.md).

## Cost

`points = points + 1` in a function is refused for a new row that starts from the one value that all rehearsed rows had. About 50 recorded verdicts of such constants changed to refusals.

## Test

`constant_with_rehearsed_amount.txtar` of `TestCases` in internal/engine/overwrite.
