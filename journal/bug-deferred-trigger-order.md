# Deferred triggers fired in another order than at COMMIT

Found by an independent model tester.

**Symptom.** An invoice landed with a total of 0 where plain SQL wrote 105, and a hold landed that a constraint trigger rejects in plain SQL.

**Cause.** `SET CONSTRAINTS ALL IMMEDIATE` also makes immediate the events that deferred triggers queue. And a trigger was fired before the fence although an earlier, pending trigger wrote what it read.

**Fix.** PostgreSQL marks the events of a round before it fires one, so an event of pgland's heads each round and restores the timing. A probe tells the initial timing from `ALL DEFERRED`. Any other timing cannot be read, so it is detected, by scans of `pg_trigger_tgconstraint_index`, and nested deferrable events are then refused. A trigger runs before the fence only if it is independent of every statement whose code can write.

A second tester found that a round took 80 ms among 2,000 deferred foreign keys, also for a change that queued no event. Rounds now run only after a write to a table with a deferrable trigger (`TestNoRoundRunsWithoutAWriteThatAConstraintTriggerWatches`).

**Cost.** The refusal above. Each round reads `pg_constraint` three times, and names every deferred constraint, so in such a database a change that does queue an event can be refused under traffic. Fewer triggers run before the fence.

**Tests.** `TestNestedDeferredTriggersFireInTheOrderOfCommit`, `TestNestedDeferredTriggersWithUnknownTimingAreRefused` and `TestDeferredTriggerDoesNotPrecedeAnEarlierOneThatWrites` in internal/landing.
