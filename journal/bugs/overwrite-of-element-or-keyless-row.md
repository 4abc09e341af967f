# A constant replaced a customer's array element, or a row without a primary key

Found by an independent model tester.

## How it showed

`SET a[1] = 5` replaced a customer's change of that element. A `DELETE` and an `INSERT` of one value of a nullable unique column replaced the customer's change of that row.

## Cause

An assignment to a part counted as a read of the column. A delete and an insert were paired only by the table's key. In a keyless table, only the
multisets of each column's old values were compared, so an inserted row or two exchanged values passed.

## Fix

An assignment to a part is blind like one to the column. A delete and an insert are paired by every unique index without expressions.
A row of a keyless table is identified by all its values.

## Failed attempts

None.

## Cost

A customer's change of another element of the column also refuses, and so does a change of any column of a keyless row. `shadow` declines a delete and
an insert of constants in a table with several unique keys, because its batches could separate the two rows.

## Test

`TestOverwriteRuleCoversElementsAndOtherKeys` in internal/engine/execution.
