# A large lock table delayed the watchdog

Found by an independent model tester.

**Symptom.** Beside 120,000 locks on partitions, a customer waited about 170 ms for a landing.

**Cause.** Each poll read all of `pg_locks`, and an interrupt needs two polls.

**Fix.** The watchdog counts the locks before the transaction takes any, and again after a slow poll. Above 10,000 it uses `pg_stat_activity` and `pg_blocking_pids`. The tester's case then waited 31 and 39 ms at the client.

**Rejected.** Deferring landings would stop them for good in a database that always has that many locks.

**Cost.** One more reading of the lock table for each transaction. In that mode the watchdog knows neither the expected commit nor the start of a wait. It interrupts only at the limit, and takes any old waiting statement for a due deadlock check.

**Not covered.** The node agent and the landing's own audit still read the lock table. A table that grows during a landing delays the polls until the next count.

**Test.** `TestWatchdogDoesNotPollALargeLockTable` in `internal/engine/fence`.
