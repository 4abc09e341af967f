# A test's server died before it had answered the landing's request

Found by one run of `TestServerKilledBetweenCommitAndEffectRelease`.

**Symptom.** The request got "outcome unknown" after three minutes. The proposal had landed, and the server had killed itself as the test intended.

**Cause.** The test required a response from a server whose failpoint the request itself leads to. A new server's first confirmation now waits for a probe of the standbys, up to 200 ms, which probably made that race likelier.

**Fix.** Eight such requests run in the background until the failpoint is reached, which shows that they were accepted. The later assertions are unchanged.
