# A cancelled role's report stalled a standby's replay for 30 s

Found by `TestReportsOfACancelledRoleDelayNothing`, which failed in one run of 40 at a load average of about 150 on 32 cores.

**Symptom.** The primary's log had two attempts to swap. On the standby, nothing cancelled the report, and the replay waited for `max_standby_streaming_delay`.

**Cause.** The replay gate cancelled reports only while the replay waited for the gate's own table. When a fence fails, a session of its lock queue gets the table for a moment, and the standby replays that lock without the gate's.
That origin of the lock is inferred from the code and the two attempts. Any such lock reproduces the stall.

**Fix.** The gate also cancels them while the replay waits for a swapped table.

**Cost.** With `cancelled_roles`, the gate reads `pg_locks` once more every 5 ms while a swapped table is held.

**Test.** `TestCancelledRoleDelaysNoReplayOfALockWithoutTheGate` failed first, after 30 s.
