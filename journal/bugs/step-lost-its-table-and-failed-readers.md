# A step lost the lock of its table, and DROP TRIGGER failed a reader

Both were found by an independent model tester.

| Symptom | Cause | Fix | Test in internal/engine/migration |
| --- | --- | --- | --- |
| While a step validated a check with an application's function, a second migration of that table was refused with `contention`. | The end of the proof of that function released all advisory locks, also those of the step's tables. | It releases only its own class. | `TestStepKeepsItsTableAfterAProofOfItsCode` |
| A transaction that had read a table got `40P01` for `TRUNCATE` while a `DROP TRIGGER` waited. | That statement takes `ACCESS SHARE` before its exclusive lock, and only steps of several statements locked first. | `DROP TRIGGER` now does so too. | `TestReaderWinsTheDeadlockWithAStep` |

**Rejected.** Locking first for every statement would lock a partition before its parent, against customers' order.

**Cost.** One more statement in such a fence, and two readings of the lock table after a proof. Neither was timed.
