# A cancellation that a failover discarded was answered with 200

An independent model tester found it.

**Symptom.** `POST /cancel` returned the open proposal, which the Go client and MCP took as success. The proposal could then land.

**Cause.** The refusal was committed asynchronously on one connection, and confirmed on another. On the new primary that found nothing to confirm.

**Fix.** A cancellation or rejection returns only a proposal with a verdict. Otherwise the answer is 503, and clients repeat it. The other requests confirm on the connection that wrote.

**Cost.** None.

**Test.** `TestLostCancellationIsNotReportedAsSuccess` in `test`. A trigger stands for the failover there.
