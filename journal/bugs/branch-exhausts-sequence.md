# A recorded branch could exhaust a production sequence

Found by an independent model tester.

**Symptom.** An agent with only the scope `submit` moved a `serial` sequence of the primary to its end, and customers' inserts failed.

**Cause.** `reserve_keys` follows the branch's position, which the client controls, and limited each call but not their total.

**Fix.** The totals are stored. One principal gets 1% of a sequence's range, and all get 5%. The range ends where the narrowest column that it fills does.

**Cost.** The limits are for all time. Beyond them, keys are no longer reserved, as for a cycling sequence.

**Tests.** `TestBranchesUseABoundedShareOfASequence` in internal/generate/recording.
