# Staging assumed the values of variables and of a trigger's fields

**Found by** an independent model tester. In each case an outdated value landed.

| Cause | Fix |
| --- | --- |
| A `DO` block's variable replaced the same name in `ORDER BY`, where PostgreSQL prefers the output column without an error. `LIMIT 1` then took another row. | A variable's name alone in `ORDER BY`, `GROUP BY` or `DISTINCT ON`, or in a definition, declines the strategy. |
| A replaced variable lost its name as an output column, so a later query found another table's column. A model found this while reading. | The replacement has that name. |
| A trigger's lookup was repaired by the stored column, although an `AFTER` trigger had assigned the field, or the record was NULL. | Such a field counts as unknown. |

**Cost.** A write to a table that a trigger searches by such a field restarts the staging. That includes `coalesce(NEW.id, OLD.id)` in a change that inserts or deletes.

**Tests.** `TestVariableThatPostgreSQLMayNotSubstituteIsAnObstacle`, `TestVariableGivesItsNameToAnOutputColumn`, `TestLookupByAFieldThatIsNotStoredIsNotStale`.
