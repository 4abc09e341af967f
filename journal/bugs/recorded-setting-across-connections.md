# A computed setting landed stale after another connection's statement

Found by an independent model tester.

**Symptom.** A `DO` block copied a balance to a custom setting, another connection ran a statement, and the first wrote the setting's value. That landed after a customer had changed the balance. Conversely, a connection that had set the same value as a literal got the computed one.

**Cause.** A landing is one session. The file reset the setting for the other connection, and restored it from a literal.

**Fix.** The file asserts the computed value before it replaces it or changes the connection, if a later statement gets that value from a literal.

**Rejected.** Saving the value in another setting and restoring it from there. The record does not show whether the client set an equal literal in between.

**Test.** `TestComputedSettingIsAssertedAcrossConnections`.

**Cost.** One assertion at each such change. A generated value in such a setting causes `stale_read`.
