# A swap delayed commits that wait for a standby's replay

**Found by** an independent model tester.

With `synchronous_commit = remote_apply` and reports of 0.4 s on the standbys, a swap delayed every commit, also on unrelated tables, until those reports ended. The replay of the swap's lock waits for a standby's readers, and the swap accepted readers of up to 500 ms there. The barrier's record stops the replay in the same way for an older snapshot, if the standby sends no feedback.

A standby cannot refuse a lock, and a rollback does not withdraw its record. So the only remedy is not to write it.

| Option | Outcome |
| --- | --- |
| Cancel the standby's readers | Customers' statements would fail. `cancelled_roles` remains the operator's choice. |
| Wait for a moment without a reader | A report that begins between that moment and the replay delays commits just as long. |
| Apply a strict rule on every cluster | It would refuse swaps beside short reports where no commit waits for a replay. |
| Read the setting from the catalogs | The tester's sessions made it themselves. |
| Find the setting in the catalogs or in sampled commit records, and then apply the strict rule | Chosen. |

**Fix.** While a job is open or awaits its cleanup, the leader samples the WAL for commits that ask for the replay's feedback. For an hour after one, the swap requires that no reader on a synchronous standby has held a table for 25 ms during the last 2 s. With several tables every reader counts, because the replay gate would wait for it. Both barriers first wait until those standbys have no older snapshot.

**Tests.** `TestSwapDelaysNoRemoteApplyCommit` and `TestBarrierDelaysNoRemoteApplyCommit`. In the tester's script the longest commit took 32 ms, in one run.

**Cost.** Under `remote_apply` a swap takes 2 s longer, and is refused beside constant reports on its tables. With a synchronous standby, a job reads up to 4 MB of WAL a second. That time is not measured.

**What remains.** A first long reader can begin in the instant before the replay, and a session that commits rarely can escape the samples. PostgreSQL offers no way to exclude either. `TestLateStandbyReaderDelaysNoRemoteApplyCommit` shows the first, as an expected failure. `TestStandbyReadersThatOutlastTheReplayGateDoNotDeadlock` does the same for a late reader that loses a deadlock with the replay of a swap of two tables.
