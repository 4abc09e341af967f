# Exception handlers caught errors that staging caused

Found by an independent model tester.

**Symptom.** A function's `WHEN OTHERS` caught the lock timeout of a staging session, and its fallback value landed. A trigger's handler caught the violation of `pgland_has_partition`, and its audit rows were lost. A handler for `unique_violation` never ran, so a valid file was refused.

**Cause.** Staging sessions wait for locks with a timeout, and a workspace has other constraints than its table.

**Fix.** A trigger's insert in a block with a handler is declined. So is a handler for a cancellation, and one for anything but errors of the data around code that reads a table or uses a sequence, which could also catch a deadlock. If other code has such a handler, the sessions have no lock timeout: it can still wait for a catalog, or for the table of a row type.

**Cost.** Those changes land in place, or are refused if they take too long. The share was not measured.

**Tests.** `TestHandlerThatCanCatchAnErrorOfStagingIsDeclined` and `TestHandlerSeesNoLockTimeoutOfStaging` in internal/engine/shadow.
