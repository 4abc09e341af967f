# `CREATE INDEX` failed if its expression wrote to a table

**Found by** an independent model tester.

**Cause.** A transaction's first write queues the gate's deferred event. PostgreSQL evaluates index expressions in a security-restricted operation, which cannot queue one.

**Fix.** `CREATE INDEX` and `REINDEX` take their ticket before they start. Every such operation also has the `search_path` `pg_catalog, pg_temp`. A first write under that path tests
whether it is restricted, and then takes the gate's shared lock at once. That covers the concurrent commands, `ANALYZE`, `VACUUM FULL` and table rewrites.

**Not covered.** Those last commands still fail if the writing function sets another `search_path`. Testing every transaction would give each customer's first write a subtransaction and a caught error. `TestIndexExpressionCanWriteUnderAnotherSearchPath` is the expected failure.

**Cost.** One more comparison at each transaction's first write. It is not measured. A command that takes the lock at once delays landings until its commit.

**Test.** `TestIndexExpressionCanWrite` in `internal/cluster/install`.
