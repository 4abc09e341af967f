# A series repeated a volatile call that was not in its text

**Found by** an independent model tester.

**Symptom.** A temporary table whose domain has the default `gen_random_uuid()`, or a subquery on a `STABLE` wrapper of that function, landed three batch IDs where plain SQL gives one.

**Cause.** `checkVolatileCalls` saw only the names in the file. `compareParts` ignores a column that differs between two executions.

**Fix.** `NestedUses.FindVolatileFunction` follows each call, operator and explicit cast through function bodies and parameter defaults, by name. The rehearsal also compares the rows of each undivided temporary table between its parts.

A search of the column types was rejected: a domain also arrives by `LIKE` and `CREATE TABLE AS`, and its default is harmless if the file supplies the value. The first version passed a body to `syntax.Walk`, which does not enter its fragments; the test showed that.

bugs/series-implicit-volatile-call.md has the calls that this search missed. The comparison needs one row in the batch table, and values that differ in the rehearsal.

**Test.** `TestRepeatedVolatileCallOutsideTheTextIsRefused`, and `TestVolatileCallThatNoPartRepeatsIsAccepted` for the forms that stay valid.

**Cost.** One more catalog query per analysis, and one scan of each such table per rehearsed part. A repeated `STABLE` function is refused even if its volatile call cannot affect its result. So is a temporary table that stores `statement_timestamp()`.
