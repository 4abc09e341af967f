# A repeated `undo_proposal` was an error

Found by an independent model tester.

**Symptom.** After an undo had landed, the same call with the same `idempotency_key` got 409.

**Cause.** The tool asked for the undo file first, which the server refuses for a landing that is undone.

**Fix.** The tool submits the landed undo's own file with the key, so the server's idempotency decides.

**Cost.** Two more requests for a repeated call.

**Test.** `TestAgentReadsAllRowsAndProposesAnUndo` failed first.
