# An undo landed twice in a table without a key

An independent model tester found it.

**Symptom.** A second landing of the undo of a `DELETE` duplicated the rows, with all checks passed. The second undo of an `INSERT` or an `UPDATE` likewise deleted or changed an equal row from before the landing.

**Cause.** The undo identified rows only by their content, which equal rows share.

**Fix.** It also uses `xmin`. Its statements find only rows that were written since the landing began, the landing's own first. `unchanged_since_landing` fails if a row that equals a reinserted one was written after the landing. That bound is the transaction that confirmed the verdict, because the landing's subtransactions have greater IDs than its own.

Rejected: counting the equal rows when the file is written, which misses a second `pgland undo`. Recording that a landing was undone, which refuses an undo that is split among several files.

Not detected: the second undo of an `INSERT` or an `UPDATE` beside older equal rows, if the table was rewritten with new transaction IDs, or if the landing used `shadow` or schema version 28. `TestSecondUndoKeepsAnOlderEqualRow` has these expected failures.

Failed attempt: also excluding rows that were written after the landing. A rewrite gives the landing's own row such an `xmin` too, so the first undo was refused. It changed nothing in the other two cases, whose rows have no known lower bound.

**Cost.** The undo of a `DELETE` now searches the table. For one of 500,000 rows beside about 80 inserts a second, on 3 cores and in one run each, submission to verdict took 1.8 s instead of 0.6 s without an index, and 0.8 s instead of 0.7 s with one. A first undo is refused until its author deletes that query if a customer or another landing's undo wrote an equal row, or if remaining equal rows got a new `xmin` from `ALTER TABLE` or a swap, or seem new after a wraparound.

**Test.** `keyless_test.go` in `internal/generate/undo`, and `TestUndoOfADeleteWithoutAKeyLandsOnlyOnce` in `test`.
