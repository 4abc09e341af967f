# A recorded file wrote to a customer's row

Found by an independent model tester.

**Symptom.** A session inserted an order with `RETURNING id`, and then an item for `max(id)`. A customer added an order before the landing, and got the item. A ledger whose trigger continues from the highest key lost the landed credit.

**Cause.** The returned key is reserved during the session, so the row lands below customers' later rows. Keys were ordered only among the session's own.

**Fix.** If the insert's own code, or that of a later write, uses an order and reads that table or one that the session has written since, the file first asserts that no row has a higher key.
`ORDER BY`, `min`, `max`, an inequality without a constant operand, and dynamic SQL count, whatever their columns.

Failed attempt: requiring that the code names the key's column. A second tester passed that by an alias, by `>= ALL`, and by a copy of the key in another table.

Failed attempt: exempting reads, whose results are asserted, and inequalities with a constant. A third tester used the returned key as that constant: `UPDATE prices SET is_current = false WHERE id < :id` left two current prices. Reads now count, and so does any constant with a digit outside a stored function. A read's own `ORDER BY` is exempt if it has no limit, or selects one reserved key, as an ORM's lookup does. A fourth tester showed that this refused `amount > 0`, so a one-table statement's conjunct is exempt if neither its column nor its constant is a reserved key.

Rejected: that assertion after every lock. An ORM's `select_for_update` and `create` would then never land on a busy table. A [later fix](poller-misses-reserved-key.md) asserts it for every reserved key, unless a flag waives that.

**Cost.** Such a session is refused if a customer inserts before the landing, unless it has `--literal`. The role must be able to read the key.

**Test.** `TestWriteThatOrdersByAReservedKeyRequiresItToBeTheHighest` failed first. The random programs cannot find this: their customers write before the session, because the oracle compares the order of keys.
