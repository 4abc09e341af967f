# Constants in a function passed as the rehearsed amount

Found by an independent model tester.

## How it showed

A `DO` block set 100 to 105 and 200 to 205 with `CASE`. A customer inserted a row with 100, and the landing replaced that.

## Cause

Only a top-level `SET` withheld the rehearsed amount from a new row. Values cannot tell such constants from `price + 5`.

## Fix

This was the rule's third bug, so it is now an allowlist. A new row passes by its amount only if visible code computes the column from itself: every `SET` of it has the column, or a variable
that holds it, as an operand in every branch. Without a `SET`, a `BEFORE` trigger or a cascade must do so. The analysis only withholds. The values must still show the amount.

## Failed attempts

None was built. Refusing a result that any rehearsed row got would refuse `NEW.version := OLD.version + 1` for each inserted row, and miss a branch that the rehearsal did not take.

## Cost

An increment by dynamic SQL that cannot be analysed, or beside a `SET` of a constant in another branch, is refused for a new row. No recorded verdict of `TestCases` changed.

## Test

`constant_with_rehearsed_amount.txtar` of `TestCases` in internal/engine/overwrite. The oracle of the property tests no longer excuses a nested constant.
