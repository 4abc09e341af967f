# A panic in the change feed ended the server

**Found by** a review of the fix for [panics in jobs](panic-crashes-every-server.md). No input is known that causes one.

**Cause.** The three goroutines of a stream did not recover.

**Fix.** A panic in one of them is logged and ends the stream like a lost connection. Every open watch becomes a gap, and the feed restarts.

**Not done.** The set-up and the tear-down of a stream, which handle no rows, do not recover.

**Cost.** None.

**Test.** `TestPanicEndsTheCoverageAndTheFeedRestarts`.
