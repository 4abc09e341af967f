# A new row took the key of a deleted one, and replaced a customer's values

Found by an independent model tester.

## How it showed

A file inserted a row under a spare key, deleted the old row, and updated the key. A customer's change of the old row was lost.

## Cause

Only an insert was paired with a deleted row.

## Fix

An update of a row that the proposal inserted is paired in the same way.

## Failed attempts

The first version looked for updates of the keys' columns, and missed an index on an expression. The property test found that.

## Cost

The deletes of a file that also inserts rows and updates a unique key are recorded. The time is not measured.

## Test

`TestOverwriteRuleCoversKeyTakeover` in internal/engine/execution.
