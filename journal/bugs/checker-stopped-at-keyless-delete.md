# The checker stopped at a landing's delete from a table without a key

Found while running the corpus.

**Symptom.** `pgland-bench` ended with "the log does not identify the row" after a proposal such as `DELETE FROM log WHERE ctid = '(0,1)'`.

**Cause.** Logical decoding has no old row for a table without a replica identity.

**Fix.** The checker takes the deleted rows from its re-execution, and requires as many as the log has. Its comparison of the final state then verifies that the primary deleted the same ones.
`REPLICA IDENTITY FULL` was rejected, because pgland treats such a table differently, so the run would no longer test a table without a key.

**Open.** A customer's delete has no SQL to execute again, and an update would need each old row's new one. Only the physical WAL identifies those. The error now names the remedy.

**Cost.** One more execution of such a landing.

**Test.** `TestCheckLanding`.
