# Lists omitted a reported verdict after a crash

Suspected by an independent model tester from the code. It was reproduced by pausing the primary's WAL writer during a landing, and killing it after the verdict was reported.

**Symptom.** Just after the recovery, the list of proposals showed a landed proposal as `landing`. The list of deliveries, filters by state and the state `rehearsed` depend on the same flag.

**Cause.** A verdict is proven durable, and then its flag `confirmed` is set by an asynchronous commit. A crash or a failover can lose that commit. Until the leader set the flag again, only the read of a single verdict waited for it.

**Fix.** Each request already waits for a marker. Before the first such marker on a connection, the server confirms all records that lack the flag. A crash ends every connection, so a request
never passes with a flag that was reset, and its marker makes the flags durable before it reads.

Rejected: a synchronous commit of the flag, because it would hold row locks while a standby is silent. Also rejected: one pass per selected primary, because the
recovery from a backend's crash changes neither the timeline nor the postmaster's start time.

**Cost.** One more query for each pooled connection, and a synchronous commit if it finds a record. The time was not measured.

**Test.** `TestReportedRecordsStayVisibleAfterTheirConfirmedFlagIsLost` in `internal/interfaces/api`.
