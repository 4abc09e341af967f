# Wrong answers that the run-time contracts did not cover

An independent model tester found eleven cases in under an hour. Each had one of three causes.

**A write that no check saw.** An undo's last statement restored the proposal's own values after its triggers had run. That is right for a reinserted
row, whose counters the reinserted children raise again. For an updated row it replaced what a trigger had derived from a customer's later write, and the
checks saw only the result. The correction now covers reinserted rows and declared columns only. Removing it altogether was rejected: every undo of a
cascade with a counter would have needed a directive that gives the wrong count.

**An exemption that was wider than its reason.** A time column was not compared if the undo's trigger set it to the clock, which also matched
`greatest(run_at, now())`. It is now exempt only if the landing's, the customer's and the undo's values are all clock readings. A child was not
compared if its parent's value existed after the undo, although another row had it by then. Children are now also compared by key.

**A statement that the record dropped.** Locks, rolled-back procedural code, the checks of deferred constraints, and the order of a view's rows.

The first fix for the order asserted it for every view. That refused plain views whenever a row moved, and still missed `unnest`. The rule is now the same
for a statement and for its views. The first fix for deferred constraints restored their modes by name, and so deferred an immediate one of the same name.
Such a session is now rejected, because `SET CONSTRAINTS` cannot tell the two apart.

Long runs of the two undo property tests failed within 100 cases of new seeds. Both failures were in their models, which predated the rules for
counters and reinserted rows. The fixed seed of the test suite had hidden that.

After the fixes, with new seeds and no wrong result:

| Property test | Cases | False refusals |
| --- | --- | --- |
| Undo against a three-way merge | 2,000 | The test allows none |
| Undo against the inverse in plain SQL | 2,000 | 20. Another 194 needed the printed directive. |
| Recorded programs against plain SQL | 2,000 | 436, of which 245 had rolled back a write |
