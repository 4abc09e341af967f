# A predecessor's generated value counted as a customer's write

Found by an independent model tester.

## How it showed

A proposal with `--after` set a constant where its predecessor had written `now()`, or in a row with a generated key. It was refused with `overwrite`.

## Cause

The successor's first rehearsal saw the value that the predecessor generated on the branch.

## Fix

The rehearsal records the columns to which its predecessors write only constants and generated values, and the values that they replaced there.
The landing reads their stored rows. In those columns it accepts an old value that they wrote into a new row, or over the same value as on the branch.

## Failed attempts

The first version accepted such values in any column. An independent model tester lost a deposit with it: the predecessor merged two accounts, and its successor set the sum.

## Cost

The landing reads its predecessors' rows once, and each predecessor is analysed once more. The time is not measured. The refusal remains for a series, if those rows are not stored,
if a predecessor has writes that the analysis cannot see, and for a value that it passes through a variable.

## Test

`TestSuccessorReplacesGeneratedValues` in test.
