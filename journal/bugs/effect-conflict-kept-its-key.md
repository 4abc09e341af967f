# An effect conflict showed its key after a REVOKE

**Found by** an independent model tester.

**Cause.** The loss of access hid the refusal's message. Its keys were removed only for a refusal that names a table.

**Fix.** The keys are removed with the message.

**Cost.** None.

**Tests.** `TestRevokeHidesRefusalsFailingRowsAndPayloads`.
