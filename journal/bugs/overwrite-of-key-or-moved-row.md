# A constant replaced a customer's value in a key column, or in a moved row

Found by an independent model tester.

## How it showed

`SET status = 'cancelled'` replaced `paid` if `status` was in the primary key. After one statement had moved a row to another partition, the next could overwrite any column of it.

## Cause

The images omitted key columns. A move is captured as a delete and an insert, and the capture's filter took the inserted row for one that the proposal had created.

## Fix

Key columns are recorded like any other. The server, not the filter, decides which rows the proposal created, and pairs a move's delete and insert in every statement.

## Failed attempts

None.

## Cost

A customer's change of a key makes the row unmatched, so a constant in any of its columns is refused.

## Test

`TestOverwriteRuleCoversKeysAndMoves` in internal/engine/execution.
