# After 2^31 transactions the overwrite rule misjudged the age of rows

Found by an independent model tester.

## How it showed

A proposal that landed over 2^31 transactions after its submission erased customers' writes. On a database that had used as many IDs, a purge was refused although nobody had written the table.

## Cause

`age()` is a signed 32-bit difference, and a frozen row keeps its `xmin`.

## Fix

`pgland.expand_xid` gives an `xmin` the greatest 64-bit ID that it can have. The capture, `shadow` and the rewrite after a swap compare that. The other uses of `age()` compare running transactions, or err towards more invalidation and more guard checks.

## Failed attempts

None.

## Cost

A frozen row still counts as recent if its `xmin` has the low bits of an ID since the submission. After 2^32 transactions every row does. The time was not measured.

## Test

`TestRowAgeIsComparedIn64Bits` in internal/engine/overwrite.
