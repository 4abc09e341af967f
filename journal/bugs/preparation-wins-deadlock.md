# A customer lost a deadlock with a landing's preparation

Found by an independent model tester.

**Symptom.** A landing's inserts waited for customer A, which waited for customer B. B requested a row of the landing a few milliseconds before A's deadlock check, and A got 40P01.

**Cause.** Before `begin_locking`, the watchdog ignored a due deadlock check unless someone already waited for the landing, and it looked only every 12 ms.

**Fix.** It also interrupts while the landing itself waits, and inspects at every poll while a check is near.

**Rejected.** Interrupting every preparation before every check would close the remaining window, in which both waits begin within one poll of 4 ms. But no long preparation would finish in a database in which some customer waits for a second now and then.

**Cost.** A preparation that waits for a lock is repeated if any customer's wait reaches `deadlock_timeout` meanwhile.

**Test.** `TestWaitBeforeLockingEndsBeforeACustomersDeadlockCheck` in `internal/engine/fence`.
