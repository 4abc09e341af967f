# A failed wait in MCP hid an accepted request

**Found by** an independent model tester.

**Symptom.** If the servers were unavailable for 10 s during the wait of `land_proposal`, the call failed without `outcome_unknown`, and the proposal landed.

**Cause.** The wait consists of GET requests, whose errors never set that field. `submit_proposal` and `undo_proposal` had the same defect.

**Fix.** The three tools mark the error. A submission without a key generates one first, so that the error has the key to repeat it with.

**Test.** `TestFailedWaitAfterAnAcceptedRequestHasAnUnknownOutcome`.

**Cost.** None.
