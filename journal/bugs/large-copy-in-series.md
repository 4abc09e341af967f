# A series with over 128 KiB of COPY data was refused

**Found by** an independent model tester. The refusal named a statement that the file did not have.

**Cause.** [Large data](uninterruptible-work.md) passes through a second temporary table, and a series could fill a temporary table only from a query without tables.

**Fix.** That query may read temporary tables that are not divided.

**Not done.** `COPY` of any size rules out shadow tables, because staging sessions lack the row type of its data. `TestChangeCanReadCopyDataOnShadowTables` is an expected failure.

**Cost.** None.

**Test.** `TestPartsOfRandomSizesEqualTheFile`.
