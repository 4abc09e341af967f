# `dev up` waited minutes for a checkpoint

An independent model tester found it.

**Cause.** Without a usable standby, a branch host asks a busy primary for a spread checkpoint. A cluster that has just started can look busy.

**Fix.** While its processes start, `dev up` runs `CHECKPOINT` on a node on which a base backup waits for one. Branch hosts are unchanged.

**Cost.** One query a second on each node during the start.

**Test.** `TestUpDoesNotWaitForASpreadCheckpoint`, which had not finished after 3 minutes without the fix.
