# A failed fence left its effects, counts and stored rows in memory

Found by an independent model tester.

**Symptom.** 11 to 14 of 2,000 webhooks had a sum that the landed rows did not have.

**Cause.** The fence recorded its repair in the tally before its commit. A key that it had reached through a derived table was in no log, so nothing replaced its results if a customer then restored the old value.

**Fix.** The tally keeps what the fence replaces, and restores that before the next repair or transaction.

**Cost.** One lookup in memory for each key of the fence. Not measured.

**Tests.** `TestFailedFenceLeavesNoEffectCountOrStoredRow` in internal/engine/shadow.
