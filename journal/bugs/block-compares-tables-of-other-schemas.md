# A block was refused for the second tenant's schema

**Found by** an independent model tester. A new table with its rows, a new column and its backfill landed in one schema, and was refused in the next.

**Cause.** The rules for blocks compared names without their schemas, so the first tenant's objects made the new ones look old.

**Fix.** A data statement's names denote the schema that it writes, or the first one of the search path that has such a table. After another `SET`, or a call that could change the path, every schema still counts.

**Failed attempts.** None.

**Cost.** One query for each group of schema statements in a block.

**Test.** `TestBlockIgnoresTheTablesOfAnotherSchema` in internal/engine/migration.
