# A recorded branch missed four more things that the client saw

An independent model tester found them.

**Symptom.** A stale write landed after a read through an operator or `table_to_xml`, after a policy's rejection, after the row count of `CREATE TEMP TABLE AS`, and after a rolled-back insert whose trigger returned a price. Also, `LOCK` failed as the first of several statements in a simple query.

**Cause.** Each was taken as independent of the data because of its form. The proxy ran a simple query through the extended protocol, which begins no transaction block.

**Fix.** A query is recorded if the session's counters show a scan or a write of a user's table, whatever it names. More classes of errors are asserted, and so is that row count. A rolled-back insert is left out only if nothing in it can read a table. The proxy wraps the statements of a simple query in `BEGIN` and `COMMIT`.

Failed attempts, shown by a second tester: counting the scans of `FETCH`, which rejected every cursor, and summing the counters of locked tables only, which a catalog query raises by taking a lock.

**Cost.** One more round trip for each catalog query; its time was not measured. `propose` needs `--omit` for a rolled-back insert that returned a column beside a trigger with a query, or through a view.

**Test.** `TestIndirectReadsAreAssertedOrRejected` in `internal/recording`.
