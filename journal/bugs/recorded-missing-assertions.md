# A recorded branch omitted what the client had seen

Found by independent model testers.

**Symptom.** A stale write landed after a lookup that returned NULL in a transaction that was rolled back, after an `INSERT` that a trigger can skip, and after a `FETCH` from a function's cursor with the name of a closed one.

**Cause.** NULL and an empty result were taken for the result of a `void` function. The row count of `INSERT ... VALUES` was taken as fixed. Cursors were followed by the text of `CLOSE`.

**Fix.** Only the type `void` is no result. A row count is fixed only if no trigger or rule on any relation with that name can skip a row. Cursors are compared with `pg_cursors` before each statement.

**Cost.** A `VOLATILE` lookup that returned NULL and was rolled back makes `propose` fail, as one that returned a value did.

**Test.** `TestRecordAssertsWhatTheClientSaw` and `TestRecordThatOneSessionCannotRepeatIsRejected` in `internal/generate/recording`.

**Second review.** An independent model tester found that the order of a subquery's `ORDER BY` and the row count of a `COPY` that a trigger can skip were not asserted, and that the record dropped the semicolons of `BEGIN ATOMIC`. Such a `COPY` is now written as an `INSERT`. `TestRecordAssertsWhatTheClientSaw` and `TestRecordLandsTheRowsOfItsBranch` cover them.
