# A series took other columns for its key

Found while reviewing the rules for series.

**Symptom.** `DISTINCT ON (id)` was divided although `id` named an output column with another value. An update joined by a `real` column was divided, although one such value can equal several keys.

**Cause.** Names were resolved only against the input columns, and any `=` counted as an exact match.

**Fix.** `DISTINCT ON` resolves output names first. A written table's column counts as the key only if it has the key's type and a deterministic collation. Integer types count as one, and so do `text` and `varchar`.

**Cost.** A join between other pairs of types is refused.

**Test.** `TestDependentPartsAreRefusedWithoutAComparison` in internal/engine/series.
