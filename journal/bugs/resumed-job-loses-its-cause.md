# A resumed job named its interruption only as "conn closed"

Found by one run of `TestInterruptedStagingIsResumed` on a busy machine. **It is open.**

**Symptom.** After all its sessions were terminated, the job resumed and landed the right rows. Its progress line had "resumed after: conn closed" instead of `57P01`.

**Cause.** Unknown. Some statement read PostgreSQL's error, and the next one on that connection was reported. The errors that the package discards explicitly do not explain it.

**Test.** That test still asserts the rows, the resumption and the cleanup. It is skipped as an expected failure for exactly this text.
