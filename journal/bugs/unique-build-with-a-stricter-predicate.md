# A unique index with a stricter predicate failed upserts during its build

**Found by** reading the code. Four sessions of upserts then got `23505` within two seconds.

**Cause.** PostgreSQL enforces a unique index from the middle of its concurrent build, and uses it as an arbiter only from the end. Two upserts of one new key both reach it.

**Fix.** If an existing unique index rejects every row that the new one would, the step builds a plain index, which has the same contents. Its fence locks the table, verifies the existing index, and sets `pg_index.indisunique`.
That also lands an index with an equal predicate, and a constraint that replaces an index, which were refused.

**Failed attempts.** None. A weaker predicate has no such form: nothing keeps the further rows unique during the build.

**Cost.** That fence takes `ACCESS EXCLUSIVE`, where the rename of an index took no lock on the table. The time was not measured.

**Tests.** `TestImpliedUniqueBuildFailsNoUpsert` and `TestImpliedUniqueIndexEqualsThatOfPsql` in internal/engine/migration.

## The fence waited for readers

An independent model tester found that this fix refused the index with `contention` beside overlapping reads of a second, which psql lands.
The fence now takes `SHARE ROW EXCLUSIVE`. Only a write in progress is harmed by the change of `indisunique`, and a later statement of the step that needs more still takes its lock first.
`TestImpliedUniqueIndexLandsBesideAnOpenReader` shows it.
