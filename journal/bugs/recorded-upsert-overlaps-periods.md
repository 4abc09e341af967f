# A recorded upsert landed overlapping periods

Found by an independent model tester.

**Symptom.** An upsert with `SET valid_to = excluded.valid_to` replaced `'infinity'` by the landing's time, and the next period began at the branch's.

**Cause.** `pinProposedTimes` treated every later stored time as a customer's modification time.

**Fix.** A time more than a minute after the landing gets the branch's, unless the column's default is the current time.

**Test.** `TestUpsertEndsPeriodAtStartOfNext`.

**Cost and open cases.** An end between the recording and that minute still overlaps (an expected failure), because its value cannot be told from a modification time.
