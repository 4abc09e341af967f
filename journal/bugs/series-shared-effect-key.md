# A series with an effect key in several parts stopped halfway

Found by an independent model tester.

**Symptom.** A series with one webhook per owner landed its first part, and was refused with `drift` on an idle database.

**Cause.** The rehearsal counted each key once, and the landing once per part.

**Fix.** The totals omit reused keys. A part that would exceed the limit inserts its effects first, which shows how many are reused.

**Test.** `TestSeriesCountsAnEffectKeyOfSeveralPartsOnce`.

**Cost.** One more round trip inside the fence for such a part. Not measured.
