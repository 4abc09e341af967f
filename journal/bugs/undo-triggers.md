# An undo beside triggers left wrong totals and ledgers

Found by independent model testers.

**Symptom.** A balance was reverted twice by a deferred trigger, a total of two levels stayed wrong, rebuilt rows were duplicated, and ledger entries were both deleted and reversed, or kept without a reversal.

**Cause.** Any `BEFORE` trigger exempted its whole table from the check. Corrections ran before deferred triggers, in an order that ignored which trigger writes which table. One flag for the whole landing decided which tables were logs, and nothing verified that guess.

**Fix.** No table is exempt. Only a column in which a `BEFORE` trigger records the write is, and the file names it. Deferred triggers fire before the corrections, which follow the triggers' writes. A table is a log only if triggers that insert into it fire on each write and on its inverse, and the landing of the undo verifies that they appended and did nothing else.

Rejected: exempting every column that a `BEFORE` trigger assigns. A trigger that limits an amount would then hide that the amount was not restored.

Failed attempt: judging a log by the events of its triggers alone. A second tester's trigger fired only when an order became paid, and the undo of two
opposite updates kept one credit and added another. A condition on the rows now makes the table no log, unless it only compares `OLD` with `NEW`.
That tester also showed that the first fix refused three forms of a modification time.

Failed attempt: testing only `IF`, `WHEN` and the outermost `WHERE`, and accepting any test of `TG_OP`. A third tester's ledger gained a credit through a join condition,
and through a branch for `INSERT` alone. Audit triggers with a cast, a row comparison or `CASE TG_OP` were refused. The body is now pruned for each event,
each filter of an appending statement is tested, and a comparison is symmetric if its operands are equal trees once `OLD` and `NEW` are exchanged.
So an inner join to another table, or `ON CONFLICT`, makes the table no log.

The property test found a refusal without a later write: a row that was changed and changed back has entries in its log, and the undo appends none. A log that no trigger of the undo can reach now needs none.

**Cost.** An undo is refused if triggers rebuild rows under new keys, if the landing wrote a ledger both directly and through a trigger, or if a trigger updated a table that the role cannot read. The first two landed a wrong result before.

**Test.** `TestUndoRestoresValuesBesideTriggers` and `TestUndoIsRefusedIfItWritesMoreThanTheInverse` in `internal/generate/undo`, and `symmetry_test.go` there.
