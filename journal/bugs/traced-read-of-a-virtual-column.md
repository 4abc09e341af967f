# A traced read of a virtual column missed updates

Found by an independent model tester, with an oracle in commit order under traffic.

**Symptom.** An `optimistic` landing of a `DO` block invoiced a total of 2,950, where the row had 3,840 at its commit point. `drift none` also passed such a change.

**Cause.** A traced read keeps only the columns that the prediction has too. A plan shows the expression of a virtual generated column, and the prediction has its name, so none remained.

**Fix.** The prediction restricts no column of a table if the file reads a virtual one of it. I tested the other case in which the two name different things, the inheritance children of a table, and it was right.

**Cost.** An update of a column that such a file only increments counts as a conflict with its traced read. Not measured.

**Test.** `TestReadsUnderAnotherNameConflict` in internal/engine/seal.
