# An offset could turn the landing's time into one of the branch

Found by an independent model tester, by reading the code.

**Symptom.** `propose` accepted a period that ends at the landing's `now()` beside one that a later transaction starts at `now() + (created_at - now())`, which is the branch's time.

**Cause.** `isClockOrUnchanged` treated every `now() + expression` as the landing's time.

**Fix.** An offset that uses data must not read the clock. One that reads it inside a user's function, or from a column, is not detected.

**Test.** The case `a later offset that cancels the clock` of `TestTimesOnWhichRowsDependAreRejected`.

**Cost.** Such a session needs `--literal`.
