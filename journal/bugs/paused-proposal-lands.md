# A paused proposal landed

**Found by** two independent model testers. One paused a landing that waited for a snapshot. The other restarted the leader, whose successor chose a plan in place.

**Cause.** Only the preparation of shadow tables read the pause.

**Fix.** `pgland.prepare_landed_verdict` tests it in the transaction that commits, under every strategy, after it has locked the proposal's row. A pause locks that row first. A landing in place then waits for `resume`. The wait for snapshots also ends at a pause, so that its timeout does not refuse a paused proposal.

**Cost.** One index lookup before each fence.

**Tests.** `TestPauseAfterThePreparationPreventsTheCommit`, `TestPauseEndsTheWaitForASnapshot`.
