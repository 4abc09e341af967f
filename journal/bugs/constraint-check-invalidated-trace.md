# The early check of deferred constraints invalidated a trace

Found by an independent model tester.

**Symptom.** One `INSERT` before a loop made each attempt conflict with rows that the loop never read, until the refusal with `contention`.

**Cause.** `pgland.check_deferred_constraints` has an `EXCEPTION` clause, whose subtransaction the trace could not account for.

**Fix.** The recorder is told of that subtransaction. The triggers that it can roll back run again later.

**Cost.** One more empty query in that round trip.

**Tests.** `TestEarlyConstraintCheckKeepsTheTrace` in internal/engine/landing.
