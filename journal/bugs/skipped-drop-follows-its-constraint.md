# A block with DROP CONSTRAINT IF EXISTS was wrongly refused

Found by the generated migrations.

**Symptom.** A block that replaced one constraint, and dropped and added another that did not exist, was refused because its steps gave another schema.

**Cause.** The skipped drop joined the block's fence, and the new constraint preceded that fence.

**Fix.** A drop of a constraint that was absent throughout keeps its position among the additions.

**Failed attempts.** None.

**Cost.** None.

**Tests.** `TestSkippedDropPrecedesTheConstraintWithItsName` in internal/engine/migration.
