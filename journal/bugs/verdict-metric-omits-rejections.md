# `pgland_verdicts_total` omitted rejections and cancellations

An independent model tester found it.

**Cause.** The scheduler counted in three places, and the API and SQL functions also write verdicts.

**Fix.** The server that marks a verdict as confirmed counts it. Every verdict passes that statement once. The series for `contention` exists from the start, so that its alert sees a first burst.

**Cost.** None in round trips.

**Test.** `TestVerdictMetricCountsEveryVerdictOnce`.
