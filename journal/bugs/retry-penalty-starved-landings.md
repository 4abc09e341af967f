# A proposal that had failed often waited minutes for each further attempt

**Found by** a model that read the logs of the fault suite's seed 142, in which a swap took 6.5 minutes for nine attempts.

**Symptom.** On a saturated machine, a swap recorded no attempt for minutes while some landing failed every 3.5 s. The primary's log has a failed statement of the swap
68 s into such a wait, and none afterwards. No dump of the queue exists, so the share of this cause in that run is inferred.

**Cause.** After its second failure, a proposal lets newer requests pass for 30 s more with each failure, without a limit. While overlapping proposals keep arriving,
it waits for all of that time: 9 minutes after 20 failures. A swap overlaps every landing on its tables, so it is affected most. The wait does not count towards `contention_timeout`,
so the proposal was not refused either.

**Fix.** Every 10 s, the penalized attempt that has waited longest is ordered by its entry into the queue, if it has waited for 30 s.

Rejected: a limit of 30 s on the penalty. Dozens of failing proposals would then fill the queue again, which [the penalty prevents](../pacing.md#congestion-collapse).

**Cost.** One attempt that is likely to fail can precede newer requests every 10 s. Not measured.

**Test.** `TestPenalizedAttemptsTakeTurnsInBusyQueue` in `internal/control/scheduler` runs the queue on a simulated clock, without PostgreSQL. Four attempts waited 541 to 544 s before the fix, and wait 30 to 60 s with it.
