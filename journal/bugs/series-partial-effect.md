# A series sent an effect with a partial total

Found by an independent model tester.

**Symptom.** A webhook had 5 where the rehearsal showed 10.

**Cause.** Any grouping or join of a row image was accepted, and an effect's subqueries were not examined. The comparison on the branch has other bounds than the landing.

**Fix.** A row image is a divided relation with known key columns, under the rules of any other.

**Cost.** Effects that group or join images by another column are refused.

**Test.** `TestDependentPartsAreRefusedWithoutAComparison` in internal/engine/series.
