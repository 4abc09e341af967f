# Staging lost an order on which the result depended

**Found by** an independent model tester. In each case the comparison on the branch passed, because it exempts generated columns, or because the order was that of the key until a customer changed a row.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `INSERT ... SELECT ... ORDER BY`, the numbers that a trigger drew from a sequence were out of order. | Only the statement and the defaults counted as generating values. | So does a trigger that generates values or inserts rows. The insert is then staged in one execution. |
| A change landed that violates `CHECK (balance >= 0)` in plain SQL. An audit trigger logged other balances. | The calls of a counter trigger ran in any order, although a constraint or a trigger read the values in between. | That is declined under `ORDER BY` and for several rows of `VALUES`, also through a trigger's insert. |
| `LIMIT` and `row_number() OVER ()` on a sorted temporary table chose other rows. | Such a table is stored by key range. | A query on it is declined if it has `LIMIT`, `OFFSET`, `DISTINCT ON`, `ARRAY`, a window or an aggregate that depends on an order, without its own `ORDER BY`. |

A second tester found that a window's `ORDER BY` sorts such a table too, and that my first rule also declined named windows and a `LIMIT` on another table. The rule now follows windows, and applies only to the queries that read the table.

**Tests.** `TestTriggerDrawsFromASequenceInTheOrderOfOrderBy` and `TestStepsThatDependOnAnEarlierOrderAreDeclined`, which also has 13 neighbouring forms that still fit.

**Cost.** The declined forms land in place, or are refused if they are too slow for that. An ordered insert of more than 100,000 rows is now also declined if the table has an audit trigger. How many proposals that affects is not measured.
