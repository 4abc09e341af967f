# A step lost the lock of its table, and DROP TRIGGER failed a reader

These were found by an independent model tester.

| Symptom | Cause | Fix | Test in internal/engine/migration |
| --- | --- | --- | --- |
| While a step validated a check with an application's function, a second migration of that table was refused with `contention`. | The end of the proof of that function released all advisory locks, also those of the step's tables. | It releases only its own class. | `TestStepKeepsItsTableAfterAProofOfItsCode` |
| A transaction that had read a table got `40P01` for `TRUNCATE` while a `DROP TRIGGER` waited. | That statement takes `ACCESS SHARE` before its exclusive lock, and only steps of several statements locked first. | `DROP TRIGGER` now does so too. | `TestReaderWinsTheDeadlockWithAStep` |
| A plain `SET NOT NULL` was refused beside an open transaction that had created any function. | The table's own row type counted as an application's type, so every scan protected its code. | A row type counts only if a column has such a type, other than an enum. | `TestPlainValidationDoesNotWaitForAnUnrelatedFunction` |

**Rejected.** Locking first for every statement would lock a partition before its parent, against customers' order.

**Cost.** One more statement in such a fence, and two readings of the lock table after a proof. Neither was timed.
