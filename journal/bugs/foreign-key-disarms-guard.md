# A foreign key's query disarmed the guard

**Found by** an independent model tester: a REPEATABLE READ transaction saw both states, and two SERIALIZABLE ones committed a write skew.

**Cause.** PostgreSQL plans a foreign key's queries under the latest snapshot, and the guard judged the active one. The guard index cached that result for the session. The statistics object that replaced it is evaluated for each plan, which closed the tester's path. One remained: a STABLE function that a foreign key's action called, through a `CHECK` constraint, kept its plan for later calls under the old snapshot.

**Fix.** In those isolation levels the guard also asks a volatile function, which reads with the transaction's snapshot.

**Cost.** Such a transaction gets `40001` from a foreign key's check on a swapped table too.

**Test.** `TestGuardIsNotDisarmedByAForeignKey`.
