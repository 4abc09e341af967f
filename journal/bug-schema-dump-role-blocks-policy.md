# A member of the schema dump role could block `policy set`

An independent model tester found it.

**Cause.** That role has `INSERT` on pgland's tables, so that `pg_dump` can lock them. This permits `ROW EXCLUSIVE`, which conflicts with the table lock that serialized changes of the policy.

**Fix.** They lock the row of `pgland.settings` instead, which needs `UPDATE`.

**Cost.** Not measured.

**Test.** `TestOwnerWithForcedRowSecurityDumpsTheSchema`.
