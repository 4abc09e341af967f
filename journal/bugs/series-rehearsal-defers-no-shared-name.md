# A series was refused for a deferred constraint with a shared name

**Found by** reading the code.

**Symptom.** The rehearsal checked a deferred foreign key at once in each part but the first, if another table had a constraint with its name.

**Cause.** `SET CONSTRAINTS name DEFERRED` fails if any constraint with that name is not deferrable, so the name was omitted.

**Fix.** The rehearsal then defers all constraints, and names those that are initially immediate. A name that has both initial modes stays immediate, because no command tells the two apart.

**Failed attempts.** None.

**Cost.** None.

**Test.** `TestRehearsalDefersAConstraintThatSharesItsName` in internal/engine/series.
