# A database-wide ANALYZE made a migration fail

Found by an independent model tester.

**Symptom.** With row security on any table, the database's owner got "pgland.key_share cannot be changed" for any DDL after ANALYZE in one transaction.

**Cause.** The guard of `pgland.key_share` took ANALYZE's lock for a change of that table.

**Fix.** It ignores that lock mode, and looks for the catalog rows that the harmful commands with that mode leave.

**Cost.** Three catalog lookups for each DDL command while a table has row security.

**Tests.** `TestMigrationCanAnalyzeTheWholeDatabase` in internal/cluster/install.
