# A row that a trigger skipped starved a slow statement

Found by an independent model tester.

**Symptom.** After one customer's write, `suppress_redundant_updates_trigger` skipped a row that the rehearsal had updated. Every try failed, and the proposal was refused with `contention` on an idle database.

**Cause.** A statement that writes fewer rows than it selected reports all its keys as stale, because a concurrent commit usually causes that. The planner leaves stale keys to the view, which had seen no change.

**Fix.** After four consecutive tries with stale keys that the view still has, and no change among them, the statement loses its view. Counting every incomplete write was rejected: real traffic causes those too.

**Cost.** Four failed tries. The statement is then validated by its footprint.

**Test.** `TestSlowStatementLandsIfATriggerSkipsARow`.
