# A series' check saw one part of a temporary table

Found by an independent model tester.

**Symptom.** A budget check of 250,000 passed while 400,000 was paid.

**Cause.** A check that could not be restricted ran as written, but its temporary table had only one part's rows.

**Fix.** Such a check, or one whose functions can read a temporary table, refuses the file.

**Cost.** The check must read the batch table instead.

**Test.** `TestDependentPartsAreRefusedWithoutAComparison` in internal/engine/series.
