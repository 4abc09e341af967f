# A series passed its rehearsal although an index would stop it

Found by reading the code.

**Symptom.** A row got a value of a partial index, an expression index, an exclusion constraint or another table's unique key that a row of a later part still had. The 17 compared ranges did not separate the two.

**Cause.** Only the batch table's plain unique keys were examined for each pair of rows.

**Fix.** After the whole file, one query for each index joins the old row images with the table, by the index's own expressions, predicate and operators. The file is refused if an old value conflicts with a present row that has a lower key.

**Failed attempts.** None. Comparing column values in Go would refuse rows that the predicate excludes.

**Cost.** One index lookup for each written row and index, on the branch. It was not measured. Foreign keys within another table, and indexes of single partitions, are still not examined.

**Tests.** `TestRehearsalFindsAnIndexConflictAcrossAPartBound` in internal/engine/series.
