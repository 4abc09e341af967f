# The staged time violated a constraint of a newer row

Found by an independent model tester.

**Symptom.** A valid update was refused with `23514` by `CHECK (updated_at >= created_at)`.

**Cause.** A repair gave the start of staging to a row that was created later, and blamed the file.

**Fix.** In a change that reads the clock, a raised error or a violated constraint on a time declines the strategy, and the unchanged SQL decides.

**Cost.** A file that is really wrong can be refused with `unsupported`. Not measured.

**Tests.** `TestConstraintThatOnlyTheStagedTimeViolatesIsNoErrorOfTheFile` in internal/engine/shadow.
