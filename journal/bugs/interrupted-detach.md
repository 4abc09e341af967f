# An interrupted DETACH PARTITION CONCURRENTLY emptied the partition

**Found by** an independent model tester: all 50,000 rows of the partition were gone after a `shadow` landing.

**Cause.** The command's first transaction hides the partition from its parent, and fires no event trigger. Staging read through the parent, and the swap installed an empty copy. A joined table gave outdated results in the same way.

**Fix.** A job records the `pg_inherits` rows of every table that it swaps or joins, and the swap compares them under its locks. A job does not start beside a pending detach. The row counts name each leaf, so they show the loss as well.

**Cost.** One catalog query for each partitioned table in the fence. A large change that joins such a table is declined until the detach is finalized.

**Test.** `TestInterruptedDetachPreventsTheSwap`.
