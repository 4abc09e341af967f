# Code that a trigger did not name read a column before its backfill

Found by reading the code.

**Symptom.** A block landed although its trigger read the unfilled column through an operator, a cast, an aggregate, a default, a check or a rule.

**Cause.** The search followed only the names in a function's text. This was the rule's third bug.

**Fix.** The search no longer lists the ways to call a function. It takes every dependency on a function from `pg_depend`. One of an object that belongs to a table counts when code names that table, as does a domain's default, and any other always counts. Partitions, cascades, generated columns and argument defaults are followed too, and a function in another language counts as a read. Every new default starts the search.

**Failed attempts.** None. Refusing every backfill after a trigger would refuse the usual dual-write migration.

**Cost.** Not measured. If a domain check's or an operator's function names a table or has `EXECUTE`, a block needs a `COMMIT` between a default or a trigger and that table's backfill.

**Tests.** `TestBlockIsRefusedIfUnnamedCodeCanReadAColumnBeforeItsBackfill` in internal/engine/migration.
