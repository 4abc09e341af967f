# A recorded upsert pinned a stored value

An independent model tester found it.

**Symptom.** A get-or-create upsert returned an existing token. After a customer deleted the row, the landing inserted that token again. With `RETURNING old.seen_at`, an update was lost.

**Cause.** Each returned value of a column with a random or clock default was taken as generated. As a literal it then satisfied its own assertion.

**Fix.** The recorder stores how many rows the upsert inserted and updated. A value is pinned if all rows were inserted, or if `DO UPDATE` stores the proposed value. An upsert that did both is preceded by an assertion of the number of its existing rows. Other values are asserted or rejected.

**Cost.** Two more round trips for an upsert with `RETURNING`; their time was not measured.

**Test.** `TestStoredValuesOfUpsertsAreAsserted` in `internal/generate/recording`.
