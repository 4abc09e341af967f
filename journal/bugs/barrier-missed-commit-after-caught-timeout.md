# The barrier missed a commit after a caught lock timeout

Found by an independent model tester.

**Symptom.** A transaction took the gate early, waited for `pgland.barrier` in a size query, caught its lock timeout, and committed inside the fence. The landed total omitted its entry.

**Cause.** `close_barrier` assumed that a holder of the gate that waits for the barrier cannot commit until it opens.

**Fix.** Such a holder fails the closing. Customers now also pass the barrier before they lock the gate, so that one normally waits there without the gate. Testing the waiters again before the commit was rejected, because one can stop waiting just after that test.

**Cost.** One more call of `pg_indexes_size` in each commit while the gate is armed, and a repeated fence if a customer is between its two calls. Neither was measured.

**Tests.** `TestBarrierWaitsForAHolderOfTheGateThatCatchesALockTimeout` in internal/engine/landing.
