# A rehearsal stayed on a host that could not reach the primary

An independent model tester found it.

**Symptom.** The host was `offline` and another was ready, but the proposal stayed `rehearsing` for up to 30 minutes.

**Cause.** The host retried saving the outcome, and its server waited for the task for as long as the host's API answered.

**Fix.** The server tests the host's heartbeat each second, and starts again after 10 s of silence. As for a claim, silence counts only while the server's own heartbeats reach the primary, so an outage of the primary ends no rehearsal.
If the first host returns, the lease admits one of the two outcomes.

**Cost.** One query a second for each rehearsal that takes longer than that.

**Test.** `TestRehearsalLeavesAHostThatCannotReachThePrimary` in `test`.
