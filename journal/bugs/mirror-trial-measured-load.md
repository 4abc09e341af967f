# The mirror's trial rejected a cheap change on a busy machine

**Found by** a random failure of `TestMirrorLeavesTheCustomersSessionAlone`.

**Symptom.** The fastest trial took 2.1 ms, and the limit is 2 ms. Such a change lands only on an idle table.

**Cause.** A trial's result is the time of its slowest key. That was nearly always the first, because the first call in a transaction also does the transaction's setup. At a load average above 100, it took 0.5 to 2 ms, and the fourth key 0.2 to 0.7 ms, apart from preemptions.

**Fix.** Each trial begins with a call that is not timed. The limit is unchanged.

**Cost.** One more call in each trial. The trial no longer bounds what a customer's transaction pays once. The limit of eight rows and 20 ms still includes that.

**Test.** `TestMirrorTrialExcludesTheSetupOfItsTransaction` in internal/engine/shadow.
