# Staged results depended on an order that repairs do not keep

Found by an independent model tester. Each passed the comparison, because only a customer's write during staging made the order matter.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A loop landed an overdraft, and stored balances without its earlier iterations. | An inlined `STABLE` function had no tables in its traits. | The loop declines one that names a view or a table that it writes. |
| The first statement's row had the latest `uuidv7()`. | Only sequences were ordered among statements. | Clock readings of several statements decline, unless one unit stores them in different tables. |
| A trigger numbered a sorted update's rows by key. | Only the statement's own calls were tested. | Every generated value of its triggers, and of its `RETURNING`, counts. |
| An upsert kept a fallback row. | It chose any duplicate. | A guard declines two different rows with one key, whatever their source. A temporary table that several statements fill has an order. |
| An older order's state won in a range loop. | A repair appends its trigger calls. | A guard declines two different calls for one row, unless every assignment is on a list of commutative forms. |
| `MERGE` skipped an `UPDATE OF` trigger. | Its two parts had their own columns. | It declines if they fire different triggers. |
| A function read a `WITH` query with its table's name. | The intermediate table hid that table while the function was inlined. | It declines. |

The fourth and the fifth rule no longer ask whether an order exists, because each earlier version had missed a source of one.

**Cost.** These changes land in place or as a series, or are refused. That includes an unordered update whose trigger lets the last of several rows win, and a sorted update beside an audit table with a `serial` key. Each guard is one more aggregate. Not measured.

**Tests.** hidden_order_test.go and `TestInlinedFunctionDoesNotReadAWithQuery` in internal/engine/shadow, and `TestOrderedWritesEqualPlainSQL`.
