# Older snapshots could read rows that were never committed

**Found by** independent model testers, and by a model that read the guard.

A tester paused the backend that cancelled `COPY`, and saw both states. The markers had already replaced that backend, and depend on no timing. Waiting for every snapshot instead was rejected: one can always begin during the fence, or on a standby just before its replay, so the wait proves nothing and never ends beside overlapping reports. Four paths remained.

| Path | Fix | Test |
| --- | --- | --- |
| The mirror follows only a swapped table's own rows. A STABLE function with an older snapshot saw the landing with an outdated joined value. | The fence looks in the logs for any other write on which staged rows depend. If there is one, the guard rejects every older snapshot. | `TestSnapshotWithOutdatedMirroredRowsIsRejected` |
| A plan that was cached after the swap ran under an imported older snapshot, without the guard. | While such a snapshot is exported on its node, the guard discards each plan. | `TestPlanIsNotCachedWhileAnOlderSnapshotIsExported` |
| The older snapshot was exported only after that planning, by a transaction or by the creation of a replication slot. | `pg_export_snapshot` fails for such a snapshot, and the guard discards each plan while a slot is created. | `TestSnapshotFromBeforeTheSwapCannotBeExportedAfterIt`, `TestPlanIsNotCachedWhileAReplicationSlotIsCreated` |
| A standby that the cluster's size does not count was stopped, and had a logical slot. | An inactive physical slot with a `catalog_xmin` delays the swap. | `TestSlotOfAnUnknownStandbyDelaysTheSwap` |

**Cost.** A READ COMMITTED statement that keeps its snapshot across the swap gets `40001` if a joined column changed under the mirror. Until the cleanup, each planning of a swapped table lists `pg_snapshots`.

A transaction from before the swap gets `40001` if it exports its snapshot. Every session plans its statements once more when the first guard is attached. Neither cost is measured.

**The export.** PostgreSQL runs no code of ours at an import or for a cached plan, and planning every statement anew while any older snapshot exists would slow all customers for as long as the longest report. So `pg_export_snapshot` is a SQL function while a guard is attached. The planner inlines it, and its recursive call reaches the built-in function. The check follows the export, so either it sees the swap or the guard sees the export. The definition names pgland's function only in strings, and still works if the schemas are dropped by hand. My first version was not inlined, because the function is strict.

**Not fixed.** A stopped standby without a slot that the cluster's size does not count stays invisible. A call through the protocol's obsolete fast-path message is not planned, and so not checked. `TestSnapshotExportedByFastPathShowsOneState` shows half of a landing in that way, as an expected failure.

| Attempt to make the fast-path call fail | Why not |
| --- | --- |
| Mark the function as set-returning, which that message rejects | The planner then does not inline it, so every SQL call went unchecked. Calls inside `COALESCE` failed. |
| Give it a polymorphic result and a default argument, so that only SQL can resolve its type | `GRANT` and `has_function_privilege` no longer found `pg_export_snapshot()`. |
| Revoke `EXECUTE` (not tried) | SQL calls need it too, and superusers bypass it. |

**Caching no plan while any older snapshot exists** would close the gap, and was measured by fixing the result of `can_import_old_snapshot` after a swap. `pgbench -M prepared -c 3 -T 4` ran a transaction of four statements by key, two of them on the swapped table, on three cores of a busy machine.
In alternating runs it reached 2,690, 2,226 and 2,291 transactions a second with cached plans, and 1,317, 975 and 951 without: 42 to 49%. A primary at 70% of its capacity would fall behind after each swap for as long as its longest report runs, so the assumption stays.
