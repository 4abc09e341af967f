# A predecessor's generated value counted as a customer's write

Found by an independent model tester.

## How it showed

A proposal with `--after` set a constant where its predecessor had written `now()`, or in a row with a generated key. It was refused with `overwrite`.

## Cause

The successor's first rehearsal saw the value that the predecessor generated on the branch.

## Fix

The rehearsal records the values that its predecessors replaced. The landing reads their stored rows. It accepts an old value that they wrote into a new row,
or over the same value as on the branch. So a customer's deposit under a predecessor's relative update is still protected.

## Failed attempts

None.

## Cost

The landing reads its predecessors' rows once. The time is not measured. The refusal remains for a series, and if those rows are not stored.

## Test

`TestSuccessorReplacesGeneratedValues` in test.
