# The error of a landing depended on the wrong relations

Found by an independent model tester.

**Symptom.** Recreating a view that the proposal never used hid its error permanently. A value stayed visible after a `REVOKE` if dynamic SQL read its table only in the landing, or if `RAISE ... USING TABLE` quoted it.

**Cause.** The verdict recorded the rehearsed tables and every view on them as used, and nothing else. An error with a table lost only its `DETAIL`.

**Fix.** A rehearsal stores the objects that it used, and whether it has unknown ones. Other views, and with dynamic SQL the first 1,000 readable relations, count only until they are dropped. This applies to every error but a constraint violation that names a table.

**Tests.** `TestDroppedViewHidesTheErrorOfALandingOnlyIfItWasUsed` and `TestRevokeHidesTheErrorOfALanding`. `TestRevokeHidesTheMessageOfARaisedConstraintViolation` is an expected failure: in a refusal, a `RAISE` with a table and an SQLSTATE of class 23 equals a real violation, whose primary message must stay visible.

**Cost.** One more query for such a refusal, and a list of OIDs in each stored rehearsal. Neither was measured.
