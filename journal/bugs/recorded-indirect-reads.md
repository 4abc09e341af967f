# A recorded branch missed four more things that the client saw

An independent model tester found them.

**Symptom.** A stale write landed after a read through an operator or `table_to_xml`, after a policy's rejection, after the row count of `CREATE TEMP TABLE AS`, and after a rolled-back insert whose trigger returned a price. Also, `LOCK` failed as the first of several statements in a simple query.

**Cause.** Each was taken as independent of the data because of its form. The proxy ran a simple query through the extended protocol, which begins no transaction block.

**Fix.** A query is recorded if the session's counters show a scan or a write of a user's table, whatever it names. More classes of errors are asserted, and so is that row count. A rolled-back insert is left out only if nothing in it can read a table. The proxy wraps the statements of a simple query in `BEGIN` and `COMMIT`.

Failed attempts, shown by a second tester: counting the scans of `FETCH`, which rejected every cursor, and summing the counters of locked tables only, which a catalog query raises by taking a lock.

**Cost.** One more round trip for each catalog query; its time was not measured. `propose` needs `--omit` for a rolled-back insert that returned a column beside a trigger with a query.

**Second review.** An independent model tester showed that the rule for a rolled-back insert judged a temporary table by the text of its `CREATE`. It missed defaults from a temporary function, a domain or a parent, and a table that hid a permanent one, and it rejected `LIKE`, `CREATE TABLE AS` and views. Such an insert is now left out exactly if the session's counters show no scan. Built-in functions that run a query, and users' casts, count as reads. The cost is that a temporary table with a foreign key needs `--omit`, as does any in a database with foreign tables.

**Test.** `TestIndirectReadsAreAssertedOrRejected` in `internal/generate/recording`.
