# A series stopped at an interruption for a delete that it had seen

**Found by** an independent model tester. A customer deleted a row ahead of a series, the series passed that key, and a later reconnection of the feed stopped it with `drift`.

**Cause.** The digest of the remaining keys was computed once. Each part removed its present keys from it, so a key that had been added or removed stayed in it for good.

**Fix.** The series stores the keys themselves, and appends the inserts and deletes that the feed delivers. Only a difference that the feed has not explained stops it. The digest is still verified once for a series of an earlier release.

**Failed attempts.** None was built. Digests of chunks cannot be divided at the cursor.

**Cost.** Listing 450,000 composite keys took 2.2 s beside three other tests on four cores, against 0.7 s for the digest in an earlier run. The list is stored until the verdict.

**Tests.** `TestSeriesRemembersTheChangesThatAnEarlierLeaderSaw` in test, and `TestListCoversEachRemainingKey` in internal/engine/series.
