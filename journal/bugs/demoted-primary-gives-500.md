# A demoted primary gave status 500

Found by an independent model tester, with a history checker.

**Symptom.** A server was paused while the primary restarted as a standby. Its first requests afterwards got 500, which clients do not retry.

**Cause.** Until its next probe, the pool opened sessions on that node. Its WAL functions failed with 55000, which also has causes that are defects. The errors with which PostgreSQL ends
a session after `idle_in_transaction_session_timeout` or `transaction_timeout` counted as defects too.

**Fix.** Every connection to the selected primary fails if the node reports `in_hot_standby`. A demotion needs a restart, so no statement of a server reaches a standby, and none reads outdated rows there.
An error that ends the session gives 503, whatever its SQLSTATE.

Rejected: treating 55000 as transient. Landings would retry a proposal's own error of that code.

**Cost.** None in round trips: PostgreSQL reports the parameter at startup.

**Tests.** `TestEpochOpensNoSessionOnADemotedPrimary` in `internal/cluster/primary` and `TestEndedSessionIsNoDefect` in `internal/interfaces/api`.
