# The guard admitted readers that could not read the swapped table

Found by an independent model tester.

**Symptom.** `crosstab` in a `FOR` loop saw new balances with the old ledger. A STABLE function with `json_agg(row)` got `XX000` under the mirror.

**Cause.** A loop's fetch has no frame in the error context, so the C function's query passed as the loop's own. A whole-row reference fetches the marker.

**Fix.** While a cursor is open, a query under a loop's frame must be that of a loop in the function's source. The mirror is not used if a function that may read the table has a whole-row reference, so its callers get `40001`.

**Cost.** A nested loop over dynamic SQL or a bound cursor can get `40001` at a swap. So can all STABLE readers of a table without the mirror. Not measured.

**Tests.** `TestQueryOfACompiledFunctionInALoopKeepsItsSnapshot` and `TestStableReaderOfWholeRowsGetsARetryableError` in internal/engine/shadow.
