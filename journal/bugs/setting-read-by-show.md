# A second try changed the result of SHOW

Found by an independent model tester.

**Symptom.** A `DO` block ran `SHOW app.actor` and set a default if that raised an error. After a retry from a savepoint the setting existed as `''`, so rows landed without the default.

**Cause.** The analysis counted only `current_setting` as a read of a setting.

**Fix.** `SHOW` counts too.

**Test.** `TestInterruptedTryDefinesNoCustomSetting/SHOW`.

**Cost.** Such a file gets one try in each attempt.
