# Servers did not notice a restore

A documented limit, found by the developers.

**Symptom.** Servers sent a restored database's pending effects again if none of them had confirmed a commit after the backup: they were new, or had been stopped before it.

**Cause.** New servers tolerated ten minutes without a check, which proved nothing. Any history, however old, counted as proof that no restore had happened.

**First fix.** Every physical restore starts PostgreSQL.

- A server without a current history distrusts a database with open work that no server has checked since that start. A history is not current if the database has a
  heartbeat of another server from over 10 s after its end. That server ran at the time of a possible backup, so it has the evidence, or removes the suspicion.
- PostgreSQL keeps the label of the base backup from which it started. If the label has the present timeline, the node was not promoted, so it is a restore and no failover.

An independent model tester found a regression: a server that had only been paused exited on the suspicion, and stayed down after another had removed it. A running server now waits.

**What no fix can detect.** Take two executions. In one, all servers stop, PostgreSQL restarts, and server A starts. In the other, all servers stop, the disk is
snapshotted, server B starts and sends an email, the disk is reverted, and A starts while B stays away. A reads the same bytes in both, from the database's disk and from its own.
It must continue in the first, so it sends the email in the second. A recovery to the end of an incomplete WAL archive equals a promotion in the same way.
Only B, the receiver or the operator knows more. B stops all servers when it returns, and `pgland init --restored` is the operator's statement.

Rejected: the change time of the data directory's files. A block-level snapshot keeps it, and a recursive `chown` at a container's start changes it, so ordinary restarts would need an operator.

**Cost of the first fix.** If PostgreSQL restarts with open work, a server that stopped or was cut off over 10 s before another waits until that one has checked the database. If that one never returns, or every server has
lost its `state_directory`, an operator must run `pgland init`. Each server rewrites its history file five times a second, and syncs it once. The time is not measured.

**Second fix.** Stop trying to distinguish the two executions, and limit the harm instead. Only an email cannot be repeated, so after a restart that no
running process observed, the emails of earlier requests become `in_doubt`. That replaced the suspicion, which stopped every server and still missed the case above.

| Option | Result |
| --- | --- |
| Compare the postmaster's start time at the request and at the delivery | Every failover needs an operator. |
| Mark the emails in the probe that finds the restart | The probe's time grows with the backlog, and a new server that probes just before a running one marks them after an ordinary failover. |
| Record one row with the last effect's number and the requested proposals (chosen) | The probe's time is constant. A running server deletes the row, and emails wait 5 s for that. |

A process counts as an observer only after it has confirmed a commit. Otherwise a failover could lose its own record of an unattended restart, and it would then report that it had observed the failover.

**Test.** `TestUnattendedRestartPutsEarlierEmailsInDoubt`, and `TestRevertedDiskWithoutEvidenceIsAnUnattendedRestart` with its neighbours in `internal/cluster/primary/history_test.go`.
