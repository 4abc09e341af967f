# A restored dump detached requirements and windows from their tables

Found by an independent model tester.

**Symptom.** After `pg_restore` and `pgland init --restored`, proposals on a renamed table and on an inheritance child landed without their two approvers.

**Cause.** Requirements and windows store their tables' OIDs, which a dump changes, and found renames and children only by those.

**Fix.** The event trigger records each name that such a table gets, and the adoption of a dump binds the policy to the tables with those names. A tester then showed that a table which was rebuilt under a policy's name lost it at its next rename, so each table that takes such a name is recorded too, until the next `pgland policy set`. Children are also found by the policy's own names. A `regclass` column was rejected, because its restore fails for a dump that omits one of the tables.

**Cost.** One query for each `ALTER` and `CREATE TABLE`. It was not measured. A rename while event triggers are off is recorded only by the next `ALTER`.

**Tests.** `TestPoliciesFollowTheirTablesThroughADump` in internal/cluster/install, `TestRequirementFollowsARebuiltTableUntilThePolicyIsSetAgain` in internal/interfaces/api.
