# A view of a table outside the change feed was never repaired

**Found by** an independent model tester: a check passed and a sum landed, although a customer had changed a row during the scan.

**Cause.** A table can pass the gate without being published, for example during `DROP INDEX CONCURRENTLY`. The seal knew that, but views did not. A publication that omits updates also counted as coverage.

**Fix.** A step that reads such a table has no view. A publication counts only with all its operations, and without a row filter or a column list.

**Cost.** A slow step on such a table is refused with `contention` until `pgland init` or the end of the command restores the coverage.

**Test.** `TestTableWithoutChangeFeedHasNoView`.
