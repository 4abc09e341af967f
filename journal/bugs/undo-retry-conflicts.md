# A repeated undo_proposal returned 409

An independent model tester found it.

**Symptom.** The same call with the same idempotency key failed once an effect of the landing had been delivered, and the hint advised a new key.

**Cause.** Each call generates the file, and the file had the effects' current states in comments.

**Fix.** The states are only in the response's notes. The file names the command that lists them.

**Cost.** A reviewer does not see the states in the file. A migration between two calls can still change the file.

**Test.** `TestRowValuesExpireByDefault` in `test`.
