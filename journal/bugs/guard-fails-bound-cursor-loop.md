# A loop over a bound cursor got `40001` at a swap

**Found by** an independent model tester. The loop was inside another over a view, in a volatile function under READ COMMITTED.

**Cause.** The guard recognized a loop's query only between `IN` and `LOOP`.

**Fix.** It also recognizes the query after `CURSOR FOR`.

**Cost.** None.

**Tests.** `TestGuardFailsOnlyStatementsThatKeepTheirSnapshot`.
