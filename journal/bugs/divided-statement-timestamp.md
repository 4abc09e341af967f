# One statement stored several values of `statement_timestamp()`

**Found by** an independent model tester, once. Under forced plans, an `UPDATE` of 100 rows stored three values, through its own expression, a default or a trigger. So did a loop whose updates were queued.

**Cause.** Each part of a divided statement, and of a queue's replay, is a statement of its own. The verification exempts the column, because two executions of the file differ in it too.

**Fix.** The footprint records each call of the function. A statement that can reach one is not divided, and a table whose trigger can is not queued. `shadow` already declined it. A domain's default now counts too, also for its sequence.

A first version counted every default of the table, so a column that only inserts fill kept all updates from being divided. The test's control case showed it.

**Cost.** Such a statement runs whole, so a slow one on busy rows can be refused for contention. `now()` has no such cost. Not measured.

**Not changed.** Two independent statements can still run in another order than the file's, and their clock readings with them.

**Test.** `TestStatementStoresOneStatementTimestamp` in `internal/engine/landing`.
