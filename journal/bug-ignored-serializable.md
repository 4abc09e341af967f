# Ignoring SERIALIZABLE permitted a write skew

**Found by** an independent model tester: a proposal and an open serializable transaction both committed, where psql makes one fail.

**Cause.** A landing runs in READ COMMITTED, and so takes no part in PostgreSQL's conflict detection. The gate orders it only after committed transactions.

**Fix.** A file that selects SERIALIZABLE is rejected, with the remedy of `LOCK` or `FOR UPDATE`.

**Not done.** A landing cannot honour the level, because it must see the commits up to its fence. A role's or database's `default_transaction_isolation` is still ignored: rejecting it would refuse every proposal there.

**Cost.** Such files were accepted before.

**Test.** `TestScriptWithoutAClearMeaningIsRejected`.
