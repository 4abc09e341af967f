# A second try lost the default of a custom setting

**Found by** an independent model tester.

**Symptom.** A file had `set_config('app.actor', coalesce(current_setting('app.actor', true), 'system'), true)`. A waiting customer caused a second try, which read `''` instead of NULL. 3,000 rows landed without `system`.

**Cause.** A file that reads a setting before it defines one gets one try in each attempt. The analysis decided that at the call of `set_config`, before it had seen the arguments.

**Fix.** It decides again at the end of the statement. No other attempt was made.

**Cost.** A statement or `DO` block that defines a custom setting and only then reads a setting also gets one try in each attempt. The time is not measured.

**Test.** `TestInterruptedTryDefinesNoCustomSetting/read_in_an_argument` failed first.
