# A read of one table after a rolled-back insert landed stale

Found by an independent model tester. The forms other than `HAVING` were found during the fix.

**Symptom.** After a plain `INSERT` that was rolled back, `SELECT min(price) ... GROUP BY sku HAVING count(*) > 1` showed a stored price. A write of it landed after a customer had changed that price.

**Cause.** The insert was repeated only for a read of several tables. The result without it was empty.

**Fix.** It is also repeated for a window function, `OFFSET`, `LIMIT` or `DISTINCT ON` by a key that the result lacks, and an aggregate. The exception is a bare `count`, `sum`, `min`, `max`, `bool_and` or `bool_or` in the select list, which its value without the insert determines.

**Rejected.** Repeating it for every changed result. `count(*)` after more than 50 inserts or a large `COPY` would then make `propose` fail. So, by the code, the position of a new row under `ORDER BY` a column that the result lacks, without `LIMIT`, is still not asserted.

**Test.** `TestReadThatCombinesRowsAfterARolledBackInsertIsAsserted`.

**Cost.** The limits of repeated writes now apply to these reads: 50 writes, and 1 MiB of SQL.
