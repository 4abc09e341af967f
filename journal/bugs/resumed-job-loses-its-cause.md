# A resumed job named its interruption only as "conn closed"

Found by one run of `TestInterruptedStagingIsResumed` on a busy machine.

**Symptom.** After all its sessions were terminated, the job resumed and landed the right rows. Its progress line had "resumed after: conn closed" instead of `57P01`.

**Cause.** Some read consumed PostgreSQL's error, and the next one on that connection was reported. pgx has reads that discard their error, such as `readUntilRowDescription`. Which one it was in that run is unknown.

**Fix.** The driver's `OnPgError` hook sees every error. It records the first that closes a staging session, and that replaces `ErrConnClosed`.

**Test.** `TestResumedJobNamesTheErrorThatItsDriverHasDiscarded`.
