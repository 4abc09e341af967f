# Opposite writes of two rows without a key cancelled in an undo

**Found by** reading the code, and reproduced by a test. The landing's trigger incremented one row, and the undo's decremented another that differed only in its counter.

**Cause.** Counters are summed over the rows that are otherwise equal.

**Fix.** If the table has several such rows, their versions must cancel exactly. A first attempt ignored every time column there, and a tester showed that it refused a later increment in a table of daily totals.

**Cost.** After a later increment of a written row, the check reads the whole table once, which a large and busy one may not allow. It refuses if that row has an equal one. The first attempt read the table in every undo, six times.

**Tests.** `TestUndoWithoutAKeyDoesNotCancelWritesOfTwoRows`.
