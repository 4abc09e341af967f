# The first rules for blocks and step guards had gaps

Found by an independent model tester.

**Symptom.** Blocks landed and lost or missed writes: a backfill under a reused column name, a default after `setval` or after an update of a `NOT NULL` column, and a trigger before its table's rows or its unique index. A trigger incremented a counter before its backfill. A range type's function ran in a concurrent build. A literal in an index's predicate ran a domain's check without guards. A stable function changed `search_path` for the rest of its fence. A new column's default was evaluated before a replaced view, and a foreign key's drop moved past a rename and past a trigger that caught its error. Rails' insert of a version, Prisma's `ALTER TABLE` with an unrelated default, and Django's rename of a foreign key's column were refused.

**Cause.** The exemptions for backfills, new tables and `NOT NULL` were wider than their arguments. The closure of a scan's names omitted its columns' types, and the guard compared only the role.

**Fix.** Each exemption now tests its premise. The closure includes those types and support functions, a trigger's code may not read a column before its backfill, and settings are compared after each statement. A column that can have a default keeps its position after anything but a dropped constraint or another default, and a drop moves only past plain updates. No change of an existing table moves before an earlier trigger or function, which had failed customers' writes. Version tables are exempt, and a dropped constraint can outlast a rename.

**Failed attempts.** Keeping that position only for a function call, and then only for an observed value, missed domains' defaults, NULL results and renamed enum values.

**Cost.** Not measured. More blocks need another order or a `COMMIT`.

**Tests.** blocks_test.go and guard_test.go in internal/engine/migration.
