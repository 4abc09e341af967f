# A block left a table without a constraint that it added again later

Found by the generated migrations.

**Symptom.** A block dropped the check `covered`, added another check, ran a data statement, and added `covered` again. A customer's write that violates both of its versions committed in between, and the last part was refused.

**Cause.** A removal was recognized by the number of a table's constraints, which the unrelated addition kept equal.

**Fix.** A block is refused if a part adds a rule under a name that an earlier part has freed.

**Failed attempts.** None. A later replacement under another name still cannot be told from an unrelated constraint, if an addition has kept the number equal.

**Cost.** Such a block needs another order, or a `COMMIT`.

**Test.** The case "drop beside an addition" of `TestBlockWithAHarmfulGapIsRefused` in internal/engine/migration.
