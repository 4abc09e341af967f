# A volatile loop over a view failed at a swap, and a STABLE reader got XX000

Found by reading the code.

**Symptom.** A dynamic loop inside one over a view or a SQL function got `40001`, and so did a query with `into` in a literal beside a backslash or a dollar quote. A `STABLE` function that read `to_jsonb(account)` through a view got `XX000` under the mirror.

**Cause.** The guard took every view and SQL function for one that could hide `query_to_xml`, and gave up on those literals. The mirror's test for whole rows read only the function's own text.

**Fix.** The guard follows views and SQL functions to the functions that they call, and skips dollar quotes. A backslash matters only before a quote. A view or a policy with a whole-row reference rules out the mirror, so its readers get `40001`.

**Still open.** A loop that calls an extension's C function, and computed SQL that reads whole rows. Turning the mirror off for all computed SQL would fail every such reader instead of a few.

**Cost.** A few more catalog queries when a nested loop is planned after a swap. Not measured.

**Tests.** `TestGuardFailsOnlyStatementsThatKeepTheirSnapshot`, `TestCompiledFunctionBehindAViewKeepsItsSnapshot` and `TestStableReaderOfAViewOfWholeRowsGetsARetryableError` in internal/engine/shadow.
