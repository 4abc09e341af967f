# Writes to a table that the catalog lacked were not counted

**Found by** an independent model tester: a proposal rewrote 500 rows, reported none, and so needed no approval.

**Cause.** `EXPLAIN ANALYZE CREATE TABLE AS` fires no event trigger, so a cached catalog stayed in use, and the audit asked only about the tables in it. Every schema whose name starts with `pgland_shadow` also counted as pgland's.

**Fix.** A rehearsal, and a landing with code that the analysis does not see, compare the tables that they have locked with the catalog. The cache compares the number of tables. Only `pgland_shadow` and `pgland_shadow_N` are pgland's.

**Cost.** One query of `pg_locks` in each such audit, and one count of tables for each rehearsal.

**Test.** `TestTableWithoutEventTriggerIsNotUsed` and `TestWritesInSchemaWithReservedPrefixAreCounted`.
