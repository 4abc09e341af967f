# An undo panicked beside a trigger with a cursor

An independent model tester found it.

**Symptom.** `pgland undo` failed if a trigger used `FETCH`. `MOVE` and a `FOR` loop over a cursor reach the same line.

**Cause.** `PruneBranches` created a `Procedure` without the map `FetchTargets`, and then assigned to it.

**Fix.** It creates the map. No other code collects a PL/pgSQL tree into a `Procedure` without it.

**Cost.** None.

**Test.** `TestUndoRevertsACounterBesideACursor` in `internal/generate/undo`.
