# SET CONSTRAINTS ALL IMMEDIATE holds the gate

**Found by** two independent model testers: one open transaction failed every attempt that closed the gate, on any table.

**Cause.** The command fires the deferred trigger that takes the gate's shared lock, and the transaction keeps the lock until it ends.

**Fix.** Each call of the trigger either takes the lock or queues another call, so no guess can let a commit bypass the gate. It queues one if
it is nested in another statement, or if the query's text has the word `CONSTRAINTS`. The new event is on `pgland.deferred_tickets`, whose
constraint trigger `SET CONSTRAINTS` can defer by name, without affecting the user's constraints. A commit fires that event at once, and the
second call with the same statement time and context takes the lock.

**Rejected.** A second event in every transaction would cost all customers. `SET CONSTRAINTS` cannot name the existing statement trigger.

**Cost.** Each commit evaluates one more condition, and each deferral inserts and deletes an unlogged row; neither is measured.

**Not covered.** The command twice in one message or from one line of a function, in a read-only transaction, or in a security-restricted operation.
`TestRepeatedOrReadOnlyImmediateConstraintsLeaveTheGateFree` is the expected failure.

**Tests.** `TestImmediateConstraintsDoNotPassTheGateBeforeCommit` and `TestNoCommitBypassesTheClosedGate` in `internal/cluster/install`, and
`TestGateIgnoresAnOpenTransactionWithImmediateConstraints` in `internal/engine/landing`.
