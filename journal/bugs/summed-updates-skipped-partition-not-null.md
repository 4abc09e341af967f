# Summed updates skipped a partition's NOT NULL

Found by an independent model tester.

**Symptom.** A queued loop assigned `NULL` in one of several consecutive updates of a row whose partition forbids that. psql fails, and the landing committed.

**Cause.** The queue's copy has the root's constraints, and summing omits the intermediate updates of the real row.

**Fix.** A `NOT NULL` that the root lacks counts as a constraint expression, so updates of its column are replayed one by one.

**Cost.** Such updates are not summed. It was not measured.

**Tests.** `TestSummedUpdatesKeepTheNotNullConstraintOfAPartition` in internal/engine/landing.
