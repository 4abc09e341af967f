# A series restricted a check that a later part could break

Found by an independent model tester.

**Symptom.** A part deleted a row that an earlier part's keys referred to, and the series landed with its check violated.

**Cause.** Only statements were tested for reads of rows that other parts write.

**Fix.** Statements, checks and effects pass the same tests. A check that fails one runs whole in every part.

**Cost.** Such a check scans its tables in every part.

**Test.** `TestChecksThatCompareRowsAreNotRestricted` in internal/engine/series.
