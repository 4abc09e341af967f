# A repeated `undo_proposal` was an error, and `declare --json` printed an array

Found by an independent model tester.

**Symptom.** After an undo had landed, the same call with the same `idempotency_key` got 409. `pgland declare --json` did not print one object.

**Cause.** The tool asked for the undo file first, which the server refuses for a landing that is undone. The command printed its list unwrapped.

**Fix.** The tool submits the landed undo's own file with the key, so the server's idempotency decides. The command prints `{"declarations": [...]}`.

**Cost.** Two more requests for a repeated call. A program that read the array must read that field.

**Test.** `TestAgentReadsAllRowsAndProposesAnUndo` and `TestDeclarationsAreOneJSONObject` failed first.
