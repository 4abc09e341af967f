# `run` after `submit` with the same key was a conflict

Found by an independent model tester.

**Symptom.** The same idempotency key with the same file gave 409 if only the second submission asked for the landing. The API promises the same proposal.

**Cause.** The flag was compared like the file, because returning a proposal that nobody had asked to land would have left `run` waiting.

**Fix.** The second submission requests the landing of the first one's proposal. It needs the scope `land`, as before.

**Cost.** One more synchronous commit in that case. The time was not measured.

**Test.** `TestRepeatedSubmissionCanRequestTheLanding` in `internal/interfaces/api`.
