# A large error kept a landing's locks while its server was paused

Found by an independent model tester.

**Symptom.** The server was paused during a computed statement of 16 MB. A customer's update waited until its own timeout of 5 s.

**Cause.** The watchdog's cancellation is an error whose context quotes the statement. PostgreSQL sends it before the abort, with interrupts held, so no signal ends a write to a full socket.

**Fix.** The message of a termination is sent without holding interrupts, and a second `SIGTERM` ends that write. The watchdog therefore terminates a landing with opaque code or a large `DO` block instead of
cancelling it, and repeats the signal every 2 ms. The tester's case then waited 28 ms. An error that the code raises itself is bounded by `tcp_user_timeout`: 1 s for such a landing, and 10 s for any other.

**Rejected.** `client_min_messages` cannot suppress an error. A size limit would miss an error text that comes from data. The socket's timeout cannot meet 50 ms, because Linux tests it only from its first
window probe on, after about 200 ms. A short one would also end the attempts of a server that merely reads slowly.

A first version set 1 s for every execution. One rehearsal in a test then failed with `conn closed`, at a load average of over 100. Its cause was not proven, but a rehearsal holds no customer's lock and needs no such timeout.

**Cost.** Opaque code had one try and one session for each attempt already. A large `DO` block loses its further tries. An attempt fails if its server reads nothing from a full socket for that timeout, or the network loses packets for that long.

**Not covered.** The code's own large error still holds locks for that timeout, and without a limit over a Unix socket.

**Tests.** `TestInterruptOfALargeStatementNeedsNoServer` and `TestLargeErrorReportHoldsNoRowLock` in `internal/engine/landing`. A first version of the former let the customer through without the fix, because its proxy passed on the closing of the socket.
