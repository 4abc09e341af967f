# An unrelated waiter starved landings beside a large lock table

Found by an independent model tester.

**Symptom.** With 11,000 locks on the server, and a worker that waited for an advisory lock, a proposal on six busy rows was refused with `contention`.

**Cause.** The watchdog does not poll a large lock table, so it did not know when a wait began. It took every waiting statement older than `deadlock_timeout` to be about to check for a deadlock.

**Fix.** Its first reading, which counts the locks, also keeps the start of each wait. Any other wait begins later, so those are all the deadlock checks of the next `deadlock_timeout`.

**Rejected.** Ignoring a statement that still has the same blockers misses a loop that waits again after a lock timeout, as in `verifyWaitEndsBeforeADeadlockCheck`. Another reading during the transaction would keep the watchdog from acting for that long.

**Cost.** None measured. The tester's four proposals landed in 0.7 to 2.4 s.

**Not covered.** A landing's transaction that is older than `deadlock_timeout`.

**Test.** `TestWaitWhoseDeadlockCheckHasPassedInterruptsNothingBesideALargeLockTable` in internal/engine/fence.
