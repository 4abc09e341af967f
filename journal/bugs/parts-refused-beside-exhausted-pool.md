# A series or a migration stopped halfway beside an exhausted pool

**Found by** reading the code.

**Symptom.** If customers' pool stayed exhausted for `contention_timeout`, the next part was refused with `contention`, and the earlier parts stayed.

**Cause.** That wait counted as contention for every landing. It gives a single proposal a timely verdict, which writes nothing.

**Fix.** It does not count for a part that follows a landed one. Such a part waits until its deadline.

**Failed attempts.** None.

**Cost.** The verdict can take an hour, or `rehearsed_timeout` for a schema step, and the part keeps its connection slot meanwhile.

**Test.** `TestLaterPartsWaitForAnExhaustedPool` in test.
