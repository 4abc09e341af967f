# Two promotions in a row cost a branch host its copy

**Found by** an independent model tester. The first promoted standby failed before another followed it, and the host took a new base backup.

**Cause.** Both standbys had all WAL, so their timelines had one ID and one start, and the host took the first one's WAL for the second's.

**Fix.** The first time that a copy is unusable on a timeline, the host keeps the snapshots of earlier timelines, and streams again from the newest. It always has one that a majority had.

**Cost.** If that snapshot is unusable too, the base backup starts up to 30 s later.

**Tests.** `TestSecondPromotionFromOnePositionNeedsNoBaseBackup`.
