# A recorded file wrote other values than the client

Found by independent model testers.

**Symptom.** `(a AND b) IS NULL` lost its parentheses, `currval` returned the key of another connection or of an earlier insert, and repeated writes of a `STABLE` function were dropped as repeated reads.

**Cause.** The deparser's output was trusted. `currval` was sought only in functions, and connections were not compared. A hidden write was detected only as the first of its transaction.

**Fix.** All generated SQL must parse back to its tree. The draft follows which connection last drew from each sequence, and looks for `currval` in all stored SQL. The session's counts of written rows are compared around every statement.

**Cost.** If any stored SQL mentions `currval`, connections that take turns at inserting need `--literal`.

**Test.** `TestRecordLandsTheRowsOfItsBranch` and `TestRecordThatOneSessionCannotRepeatIsRejected` in `internal/generate/recording`.
