# SET CONSTRAINTS ALL IMMEDIATE holds the gate

**Found by** two independent model testers: one open transaction failed every attempt that closed the gate, on any table.

**Cause.** The command fires the deferred trigger that takes the gate's shared lock, and the transaction keeps the lock until it ends.

**Not fixed.** The trigger would have to tell that call from the commit's, and queue itself again. If it erred, a commit would bypass the gate, which is worse than a delayed landing. No such change was tried.

**Test.** `TestGateIgnoresAnOpenTransactionWithImmediateConstraints` is an expected failure.
