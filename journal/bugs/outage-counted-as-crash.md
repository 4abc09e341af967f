# Outages were counted as crashes that a proposal had caused

An independent model tester found it with a history checker.

**Symptom.** Under continuous pauses, partitions and failovers, a valid proposal was refused with `internal_error`: "8 servers stopped responding".

**Cause.** Each takeover from a silent server counted against the proposal, although most of those servers had not died.

**Fix.** A server whose heartbeat succeeds again after a gap takes back the count of the leases that it had held. A server that is killed from outside still counts, because nothing tells it from one that the proposal killed.

**Cost.** None.

**Test.** `TestServerThatReturnsIsNotCountedAsCrashed` in `test`.
