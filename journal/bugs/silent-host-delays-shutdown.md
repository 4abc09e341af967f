# A paused branch host delayed the primary's shutdown

Found by an independent model tester, who paused a branch host and restarted the primary.

**Symptom.** The primary rejected connections for 48 s.

**Cause.** A shutdown waits for every WAL sender, and the host's kept the server's `wal_sender_timeout` of 60 s.

**Fix.** The host's connections set 10 s, as the change feed's does. It reports its position twice a second.

**Cost.** A host that stalls for 10 s reconnects.

**Test.** `TestServerWaitsOnlyBrieflyForASilentHost` in `internal/branch`.
