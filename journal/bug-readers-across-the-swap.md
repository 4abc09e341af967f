# Older snapshots could read rows that were never committed

**Found by** independent model testers, and by a model that read the guard.

A tester paused the backend that cancelled `COPY`, and saw both states. The markers had already replaced that backend, and depend on no timing. Waiting for every snapshot instead was rejected: one can always begin during the fence, or on a standby just before its replay, so the wait proves nothing and never ends beside overlapping reports. Three paths remained.

| Path | Fix | Test |
| --- | --- | --- |
| The mirror follows only a swapped table's own rows. A STABLE function with an older snapshot saw the landing with an outdated joined value. | The fence looks in the logs for any other write on which staged rows depend. If there is one, the guard rejects every older snapshot. | `TestSnapshotWithOutdatedMirroredRowsIsRejected` |
| A plan that was cached after the swap ran under an imported older snapshot, without the guard. | While such a snapshot is exported on its node, the guard discards each plan. | `TestPlanIsNotCachedWhileAnOlderSnapshotIsExported` |
| A standby that the cluster's size does not count was stopped, and had a logical slot. | An inactive physical slot with a `catalog_xmin` delays the swap. | `TestSlotOfAnUnknownStandbyDelaysTheSwap` |

**Cost.** A READ COMMITTED statement that keeps its snapshot across the swap gets `40001` if a joined column changed under the mirror. Until the cleanup, each planning of a swapped table lists `pg_snapshots`.

**Not fixed.** A transaction that began before the swap can export its snapshot after another session has cached a plan, and that session can then import it. It reads the copy as of that snapshot. PostgreSQL runs no code of ours at an export, at an import or for a cached plan. Planning every statement anew while any older snapshot exists would slow all customers for as long as the longest report, and replacing `pg_export_snapshot` in `pg_catalog` could outlive pgland. `TestCachedPlanRejectsASnapshotThatIsExportedLater` shows it, as an expected failure. A stopped standby without a slot that the cluster's size does not count stays invisible.
