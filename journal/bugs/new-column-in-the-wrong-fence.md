# A new column landed apart from what depends on it, or with 39 other tables

**Found by** an independent model tester. Customers got errors between two parts, from a history table with a renamed key and from a function that returns the row type. And the columns of 40 tenants' tables shared one fence, which never succeeded.

**Cause.** Tables were related only by their column names, and a column never joined a later function's fence.

**Fix.** A trigger with `NEW.*` relates two tables whatever their names, and equal names relate at most three. A trigger with dynamic SQL relates tables with equal names (`TestBackfillCannotSeparateTheColumnsOfATableAndItsDynamicHistory`). A column joins the fence of a function that the block replaces after it.

**Cost.** An application's own `INSERT ... SELECT *` between two of four similar tables can fail between their parts.

**Tests.** `TestNewColumnSharesAFenceOnlyWithWhatDependsOnIt`.
