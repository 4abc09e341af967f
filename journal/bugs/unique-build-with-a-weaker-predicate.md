# A unique index with a weaker predicate failed upserts during its build

Found by reading the code.

**Symptom.** An upsert that names an existing partial index's predicate is valid before and after the build of a wider index. During it, that index is enforced and is no arbiter.

**Cause.** Only an equal predicate was refused.

**Fix.** A build is refused if its predicate's conjuncts are a subset of the existing index's.

**Failed attempts.** None. A stricter predicate stays allowed: it is the usual migration to soft deletion, and fails only a race of two upserts that already name it.

**Cost.** Such an index needs another migration tool.

**Tests.** `TestUniqueIndexWithAWeakerPredicateIsRefused` in internal/engine/migration.
