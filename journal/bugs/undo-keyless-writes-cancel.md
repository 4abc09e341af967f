# Opposite writes of two rows without a key cancelled in an undo

**Found by** reading the code, and reproduced by a test. The landing's trigger incremented one row, and the undo's decremented another that differed only in its counter.

**Cause.** Counters are summed over the rows that are otherwise equal.

**Fix.** If the table has several such rows, their versions must cancel exactly.

**Cost.** That check reads the whole table, and refuses after a later increment of such a row.

**Tests.** `TestUndoWithoutAKeyDoesNotCancelWritesOfTwoRows`.
