# An unrelated insert hid a delete from the overwrite rule

Found by an independent model tester.

## How it showed

A file deleted a row that a customer had written, and inserted another. It landed if a partial unique index had columns in which both agreed, or if a `DO` block put the second row into another partition.

## Cause

The catalog listed partial and invalid indexes as unique keys. Any delete with a following insert into another partition counted as a moved row.

## Fix

Only valid, whole keys join two writes. A move is inferred only for a top-level statement that can neither delete nor insert otherwise.

## Failed attempts

None.

## Cost

A function that moves a row and changes its key is refused once a customer has written that row.

## Test

`unrelated_insert_after_delete.txtar` of `TestCases` in internal/engine/overwrite.
