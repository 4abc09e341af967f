# A migration during a landing bypassed the refusals of a translated script

An independent model tester found it.

**Symptom.** A deferred trigger was created while a file with an inner `COMMIT` waited to land. It landed 5 where psql gives 10. A new trigger also stored pgland's own `application_name`, and `COPY` fired a view's new rule.

**Cause.** Only a rehearsal verified that those translations change nothing, and a landing continues after DDL without one.

**Fix.** The analysis that a landing or a staging job repeats after a schema change now verifies them too.

**Cost.** One more footprint is computed after such a change. It is not measured.

**Test.** `TestMigrationAfterTheRehearsalCanMakeAnIgnoredStatementMatter` failed first.
