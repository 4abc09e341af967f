# A paused server held the replay gate

Found by an independent model tester.

**Symptom.** Under `remote_apply`, a server that was paused during a swap of two tables stalled every commit for 2 s.

**Cause.** Only the server, or an idle timeout of 2 s, ended the transaction that holds the gate on a standby.

**Fix.** While customers use `remote_apply`, that timeout is 30 ms on every standby that is not asynchronous. A gate from before pgland saw the setting ends, and the next attempt to swap starts another.

**A second cause.** With only that fix, the tester's script still failed. pgland's own sessions set `synchronous_commit`, which hid the server's value in `pg_settings`, so only a customer's commit during the job revealed it.
`sample_commits` now reads `pg_file_settings`. A value on the postmaster's command line is still found only in the WAL.

**Rejected,** by reasoning and without a trial. A loop inside the standby holds a snapshot while it sleeps. Without `hot_standby_feedback`, the replay would wait for it at nearly every pruning of a busy row.

**Cost.** A server that is 25 ms late loses the gate. A reader that then begins between the swap's last survey and its replay can lose a deadlock, and `cancelled_roles` does not apply to it. Under that setting a swap starts only after 2 s without readers.

**Tests.** `TestPausedServerHoldsNoReplayGateUnderRemoteApply` and `TestRemoteApplyInTheConfigurationFileIsDetected` in `internal/engine/shadow`.
