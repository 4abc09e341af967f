# The status needed access to `pg_prepared_xacts`

Found by an independent model tester.

**Symptom.** After that view was revoked from `PUBLIC`, `pgland status` got HTTP status 500.

**Cause.** The check for prepared transactions did not test its privileges.

**Fix.** It is skipped without access to `pg_prepared_xacts`, `pg_locks` or their functions.

**Tests.** `TestStatusNeedsNoAccessToPreparedTransactions`.

**Cost.** One more query for each status.
