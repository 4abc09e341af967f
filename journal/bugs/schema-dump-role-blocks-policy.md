# A member of the schema dump role could block `policy set`

An independent model tester found it.

**Cause.** That role has `INSERT` on pgland's tables, so that `pg_dump` can lock them. This permits `ROW EXCLUSIVE`, which conflicts with the table lock that serialized changes of the policy.

**Fix.** They lock the row of `pgland.settings` instead, which needs `UPDATE`. That statement takes a snapshot before it waits, so a tester could merge two changes under a default of `REPEATABLE READ`. The transaction now selects `READ COMMITTED`.

**Cost.** Not measured.

**Test.** `TestOwnerWithForcedRowSecurityDumpsTheSchema` and `TestConcurrentPolicyChangesDoNotMergeUnderRepeatableRead`.
