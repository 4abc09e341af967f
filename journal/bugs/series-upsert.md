# An upsert in a series depended on the parts' bounds

Found by an independent model tester.

**Symptom.** `ORDER BY id DESC ON CONFLICT DO NOTHING` kept the oldest row instead of the newest.

**Cause.** The target of an `INSERT` counted as not read.

**Fix.** `ON CONFLICT` is refused.

**Cost.** Also on the key, where `WHERE NOT EXISTS` must replace it.

**Test.** `TestDependentPartsAreRefusedWithoutAComparison` in internal/engine/series.
