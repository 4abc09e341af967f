# Values outlived a REVOKE in refusals, failing rows, payloads, copies and the log

Found by an independent model tester.

**Symptom.** After `REVOKE SELECT`, refusals for `overwrite` and `pgland:target`, failing rows, payloads and the copy of a paused landing still had the table's values. A conflict showed the dropped key column of a table that was only read. The server's log had the message of an `XX001` error.

**Cause.** Lost access hid only a list of reasons. A job's privileges were tested only when it created a table. The log printed errors whole.

**Fix.** Every refusal is hidden unless its reason is on a list of fixed texts. That, failing rows and payloads depend on the objects that the proposal can have used, so that replacing an unrelated view hides no payload. The leader's cleanup ends a job whose role has lost a table. Row security on the copy was rejected, because it changes the staging's plans. Logs of errors from users' code have only the SQLSTATE.

**Cost.** One comparison of privileges for each read of a proposal with effects or failing rows, and for each proposal in a page of deliveries. It was not measured. A copy stays readable for about a second after the `REVOKE`.

**Tests.** `TestRevokeHidesRefusalsFailingRowsAndPayloads`, `TestRevokeRemovesTheCopyOfAPausedLanding` and `TestServerLogOmitsTheMessageOfAnInternalError` in test, `TestConflictHidesTheKeysOfAReadTableThatHasLostAColumn` in internal/interfaces/api.
