# A slow upload never completed

Found by an independent model tester.

**Symptom.** A file of 7 MB at 250 kB/s was aborted and sent again until the command reported an unknown outcome.

**Cause.** One timeout of at most 24 s covered the whole request, also while bytes flowed.

**Fix.** Each 64 KiB of the request or the response extends the deadline by a second.

Rejected: a timeout since the last byte. The kernel accepts the last megabytes of an upload at once, and sends them for much longer than that.

A second tester found that a paused server's kernel accepted 4 MB, so a command waited 65 s for it. A large request now has `Expect: 100-continue`.

**Cost.** One more round trip for a large request. A command leaves a server that pauses during the upload a second later for each 64 KiB that it has sent.

**Test.** `TestSlowTransferExtendsTheResponseTimeout` and `TestLargeUploadLeavesAPausedServerAfterTheResponseTimeout` in `client`.
