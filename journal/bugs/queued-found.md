# The update queue changed FOUND

**Found by** an independent model tester: a loop credited 10 instead of 1.

**Cause.** The statement that loads the copy set `FOUND` before the queue's entry evaluated the operand and the condition.

**Fix.** `FOUND` is restored after that statement too.

**Cost.** None.

**Test.** `TestQueuedUpdateReadsFoundOfThePrecedingStatement`.
