# A lagging host served data that was older than 25 s

An independent model tester found it.

**Symptom.** With `allow_old_data`, a rehearsal missed a row that had been committed more than 25 s before.

**Cause.** A host measures a snapshot's age from the end of its own WAL. It stays ready for 10 s without its stream, and for any time with a delayed one.

**Fix.** The scheduler compares the branch point's time with the primary's time at the request, both on the primary's clock. If the branch is too old, it asks for one with the present data.

**Cost.** Such a rehearsal opens two branches. That is not measured.

**Test.** `TestRehearsalOnOldDataSkipsAHostThatLagsByMoreThanTheLimit`.
