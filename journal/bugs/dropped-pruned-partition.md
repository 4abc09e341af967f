# Dropping a partition lost customers' rows in the default partition

**Found by** an independent model tester: 10 committed rows were gone after a `shadow` landing.

**Cause.** The job filters keys by the partition constraints of its plan. Dropping a partition widens that of the default partition. If a check read the catalog, the job did not depend on the partitions that it had left out.

**Fix.** It depends on every partition of its tables, and the swap compares the whole partition tree. The row counts, which no constraint filters, show the loss as well.

**Cost.** DDL on a partition that is not staged restarts the staging.

**Test.** `TestDroppedPartitionLosesNoRowOfTheDefaultPartition`.
