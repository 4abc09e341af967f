# A resend beside a paused server duplicated an email

Found by the developers, by reasoning.

**Symptom.** A server paused between its last check and the final dot. An operator resent the email, and the server then sent it too.

**Cause.** Nothing tied the resend to the end of the first attempt.

**Fix.** The submission names its process, and a resend is refused until that attempt has provably ended. The process reports that itself, or a server with the
same `state_directory` finds the process's lock file unlocked, which only its exit does.

The kernel also went on sending a queued final dot after the attempt had timed out or the process had exited. The socket now has a linger time of zero during an attempt, so a close discards it.

**Failed attempts.**

- The first fix refused a resend while the submission's database session existed. A failover or a network timeout ends that session while the server stays paused.
- Not built: a kernel timer that kills the process or its socket at the lease's end. It would also hit a healthy server whose receiver reads slowly, and it stops with a paused virtual machine.

**Cost.** The resend of a killed server's email waits for that server's restart. If its `state_directory` is lost, the operator must confirm the exit with the statement in the refusal:
without an answer from a machine, nobody can tell its loss from its pause. Each server runs one more indexed query a second. Its time is not measured.

**Test.** `internal/control/outbox/submissions_test.go`.
