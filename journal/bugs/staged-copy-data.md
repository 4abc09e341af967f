# A change that read `COPY` data could not be staged

**Found by** a test of scripts under `shadow`.

The data of a `COPY` has the row type of a temporary table, which only the planning session had. Large data also passes through a temporary table of that type, which no shared table can store. So a large change with a CSV file landed in place, or was refused.

**Fix.** Every workspace creates the row type. Each array of data becomes a constant insert, and all of them count as one statement.

**Test.** `TestChangeCanReadCopyDataOnShadowTables`.

**Cost.** Each staging session prepares those inserts, so more than about 32 MB are declined. The time is not measured.
