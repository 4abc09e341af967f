# A trigger that followed the rehearsal escaped requirements and rules

Found by an independent model tester.

**Symptom.** A migration that replaced `compute_fee` landed without the ledger's approvers if the ledger began to call it after the rehearsal. A rule without `"notify"` landed the notification of a trigger that was created between two attempts.

**Cause.** The policy read `affected_table` and `may_notify` only from rehearsals.

**Fix.** Each schema step stores the identities of the objects that it changes, and searches their dependent tables again in its last transaction. It is refused only if a new one has a window or an unmatched requirement, so concurrent migrations of other tables still land. The rehearsal runs the same search before the step, because `DROP FUNCTION` has more dependents before than after, and would otherwise always be refused. A landing whose evidence is outdated analyses the file again, and asks the policy if it can now notify. Rehearsing again instead was rejected, because settings that always differ on a branch would exhaust the rehearsals.

A second tester let the ledger inherit from the altered table after the rehearsal. A step therefore also stores the descendants of its tables, and a new one counts likewise. Refusing for any new child was rejected, because partitioning by inheritance adds one every day.

**Cost.** A migration's rehearsal searches twice. With a policy on other tables, each step that changes a function, a type or a view searches once more before its fence, in 0.1 to 0.8 s with 600 functions by the earlier measurement.

**Tests.** `TestMigrationDoesNotEscapeThePolicyOfALaterDependentTable` and `TestRuleDoesNotCoverATriggerThatIsCreatedBetweenAttempts` in test.
