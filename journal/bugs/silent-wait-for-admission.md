# A landing behind others did not say so

An independent model tester saw 16 of 96 proposals on one hot parent row without a verdict after 200 s.

**Symptom.** A proposal in the admission queue had no progress text, or only its last failure.

**Cause.** Overlapping attempts run one at a time, and that wait does not count towards `contention_timeout`. The tester's script was not kept. In a reconstruction with a timeout of 20 s, 72 proposals
landed within 20 s. The 24 whose trigger held the row for 60 ms were refused within 60 s, each after at most 10 s of its own contention. So the time to the last verdict is several times one proposal's, and no proposal was stuck.

**Fix.** After 3 s, the progress names the wait. Counting it as contention was rejected, because a burst would then refuse valid proposals at their first failure.

**Cost.** Two writes for each such wait.

**Test.** `TestLandingBehindAnotherNamesItsWait` in `test`.
