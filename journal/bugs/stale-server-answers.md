# A server answered from a former primary

Found by an independent model tester.

**Symptom.** A server that was cut off with the former primary said that landed proposals did not exist, kept a waiting command waiting, and accepted a revoked token.

**Cause.** Writes were confirmed on a majority, but reads needed no evidence that the node was still the primary.

**Fix.** Each API request waits for a confirmation that began after it arrived. Concurrent requests share one.

Rejected: a lease from the last confirmation. It would save the commit, but a pause or a fast failover could outlast it, and no promise may depend on timing.

**Cost.** One synchronous commit for each request or group of requests. Without a majority, reads answer 503 too. `status` is exempt, so a revoked token can still read the status of a former primary.

**Test.** `TestFormerPrimaryAnswersNothingButItsStatus` in `internal/interfaces/api`.
