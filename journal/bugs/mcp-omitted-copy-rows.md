# query_branch did not count the rows of COPY TO STDOUT

**Found by** an independent model tester.

**Symptom.** The result had no rows and no `omitted_row_count`.

**Cause.** pgconn's `Exec` discards `CopyData` messages.

**Fix.** `readResult` takes the count from the command tag.

**Test.** `TestQueryCountsTheRowsOfCopyToStdout`.

**Cost.** None.
