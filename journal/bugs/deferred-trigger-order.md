# Deferred triggers fired in another order than at COMMIT

Found by an independent model tester.

**Symptom.** An invoice landed with a total of 0 where plain SQL wrote 105, and a hold landed that a constraint trigger rejects in plain SQL.

**Cause.** `SET CONSTRAINTS ALL IMMEDIATE` also makes immediate the events that deferred triggers queue. And a trigger was fired before the fence although an earlier, pending trigger wrote what it read.

**Fix.** PostgreSQL marks the events of a round before it fires one, so an event of pgland's heads each round and restores the timing. A probe tells the initial timing from `ALL DEFERRED`. Any other timing cannot be read, so it is detected, by scans of `pg_trigger_tgconstraint_index`, and nested deferrable events are then refused. A trigger runs before the fence only if it is independent of every statement whose code can write.

A second tester found that a round took 80 ms among 2,000 deferred foreign keys, also for a change that queued no event. Rounds now run only after a write to a table with a deferrable trigger (`TestNoRoundRunsWithoutAWriteThatAConstraintTriggerWatches`).

A change that did queue one event there was still refused with `contention` after 123 s, under 300 inserts a second. A round now names the smaller of two sets: the initially deferred constraints, or the other deferrable ones after `ALL DEFERRED`. The early check of foreign keys names only those of written tables. The same change then landed in its first attempt (`TestDeferredTriggerNamesNoUnrelatedConstraint`).

**Cost.** The refusal above. Each round reads `pg_constraint` several times. A database with thousands of constraints in both sets still has slow rounds. Fewer triggers run before the fence.

**Tests.** `TestNestedDeferredTriggersFireInTheOrderOfCommit`, `TestNestedDeferredTriggersWithUnknownTimingAreRefused` and `TestDeferredTriggerDoesNotPrecedeAnEarlierOneThatWrites` in internal/engine/landing.
