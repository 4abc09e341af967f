# The update queue weakened FOR UPDATE

**Found by** an independent model tester: a landing closed an account for which an open transaction had inserted an order.

**Cause.** Every queued query was replayed as `FOR KEY SHARE` or `FOR SHARE`, which do not conflict with a foreign key's lock.

**Fix.** The replay takes the strongest lock that the query names.

**Cost.** The landing waits for such customers, as plain SQL does.

**Test.** `TestReplayTakesTheLockThatTheQueuedQueryNames`.
