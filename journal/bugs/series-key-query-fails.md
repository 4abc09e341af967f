# A series whose query for keys failed got no verdict

Found by an independent model tester.

**Symptom.** A policy raised an error for a suspended tenant. The series was claimed again five times a second, and each claim moved its deadline.

**Cause.** Only errors of class 42 were refusals.

**Fix.** Every error that is not transient is a refusal. A transient one, which a policy can also raise, is repeated within the job, and is a refusal after `contention_timeout`.

**Failed attempts.** None.

**Cost.** None.

**Test.** `TestSeriesIsRefusedIfItsQueryForKeysFails` in test.
