# A series stopped with a panic after a terminated analysis

**Found by** an independent model tester. After a schema change, the session that analysed the file again was terminated, and the series was refused half applied with `internal_error`.

**Cause.** The job stored the nil result of the failed call, and used it in its retry. The scheduler's other fields that such a call assigns end their job at the error.

**Fix.** The job keeps the outdated analysis until a new one has succeeded, so the retry analyses again.

**Failed attempts.** None.

**Cost.** None.

**Test.** `TestSeriesRepeatsAnAnalysisThatWasTerminated` in test.
