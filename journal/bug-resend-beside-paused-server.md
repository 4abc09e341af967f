# A resend beside a paused server duplicated an email

Found by the developers, by reasoning.

**Symptom.** A server paused between its last check and the final dot. An operator resent the email, and the server then sent it too.

**Cause.** Nothing tied the resend to the end of the first attempt.

**Fix.** The submission records its database session. A paused process keeps its sessions, so a resend is refused while that one exists and no result is recorded.

Not covered: a failover or a network timeout that ends the session while the server stays paused. Rejected: a kernel timer that kills the process at the lease's end. It would also kill a healthy server whose receiver reads slowly.

**Cost.** After a server's machine is lost, a resend waits until PostgreSQL notices, or the operator ends the session.

**Test.** `TestResendIsRefusedWhileAPausedServerCanSendTheFinalDot` in `internal/outbox`.
