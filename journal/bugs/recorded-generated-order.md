# A recorded file mixed the branch's generated values with the landing's

An independent model tester found it.

**Symptom.** One transaction closed a price with `now()` and inserted its successor with `RETURNING *`. The landing wrote two times, so the prices overlapped. Two inserts of which only the second returned its key landed in reverse order.

**Cause.** Only returned values were pinned, each by itself. All others were generated at landing, and so were later than every pinned one. The assertions cover only what the client saw, and the property test left keys and times out of its comparison.

**Fix.** The recorder counts each statement's draws from each sequence, and a reservation includes lower keys for the earlier draws. The file gives those to `INSERT` and `COPY`, and `propose` fails if the count is not accounted for. Up to the last transaction with a pinned time, `now()` in inserted values and defaults becomes the time of its transaction. `propose` fails if the rewritten statement can still reach the clock, unless that time is [only stored](recorded-stored-times.md). It also fails if a connection can have drawn a key from its cache below another connection's earlier one, which the property test found with the seed 100513.

A failed attempt, shown by a second tester: replacing `now()` in conditions and assignments too. The file then redeemed a coupon that a customer had revoked since, and moved a customer's `updated_at` backward.

Not chosen: reserving keys for every insert, which would make keys old in sessions that return none. Correcting a trigger's time with a later `UPDATE` would fire the trigger again.

**Cost.** One more round trip for each recorded write, and one for a commit with deferred triggers; their time was not measured. A session that has `now()` in a condition up to its last transaction with a returned time needs `--literal`, unless only its last write returned one. Transactions that return no time still share the landing's `now()`: rejecting each comparison with an earlier transaction's time would reject every clean-up by age that follows an insert.

**Test.** `TestGeneratedValuesKeepTheirRelations`, `TestGeneratedValuesThatWouldLoseTheirOrderAreRejected`, `TestCachedKeysOfSeveralConnections` and `TestRandomSessionsKeepTheRelationsOfGeneratedValues` in `internal/generate/recording`. The last compares the order of all keys and times with the branch's, the times only within each table if a trigger or an assignment can store one.
