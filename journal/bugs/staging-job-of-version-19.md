# A staging job survived the upgrade from schema version 19

An independent model tester found it.

**Symptom.** Its copy and its trigger stayed. After a migration renamed the key, every `UPDATE` of the table failed.

**Cause.** `detach_guard` cast the name of the job's gate to `regclass`, and those jobs have no gate.

**Fix.** It returns if the job has no guard on the table.

**Cost.** None.

**Test.** `TestJobWithoutAGateIsRemoved` in `internal/engine/shadow`.
