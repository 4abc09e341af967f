# More statements in migrations and scripts

## Problem

Of 100 new changes, seven of 20 migrations and four scripts were rejected or refused for their form: `CREATE FUNCTION` and `CREATE TRIGGER`, `RENAME`, DDL between
data statements, a backfill of a column's own default, `TRUNCATE`, `NOTIFY` and `DISABLE TRIGGER`.

## Decisions

**DDL between data statements.** Moving it before or after them would keep one atomic change, but `SELECT *` and a trigger's `to_jsonb(NEW)` observe an added
column. Each run of data statements is a part instead, with its own counts and baseline. A temporary table or a `set_config` would not reach the next
part, and a check would see only one, so those are rejected. A temporary table that only holds constants so far does not start a part.

**The added column's default.** Exempting the column would lose a customer's write between the parts. Only the constant default in a new row passes, as `NULL` does.

**Functions.** A schema session has none of an execution's guards, and a rehearsal needs no approval. So no schema statement may evaluate stored code after the file has defined a function.

**A change of type** is accepted if the statement as written replaced no file and scanned no table on the branch. A list of binary-compatible types would miss
the checks and indexes that PostgreSQL verifies again.

**`TRUNCATE`** needs `ACCESS EXCLUSIVE`, and leaves no rows for the overwrite rule or undo. It runs as `DELETE` if no trigger, rule, policy or foreign key can tell them apart.

**`DISABLE TRIGGER`** becomes `skip-trigger`, and still needs the administrator's declaration. The first version verified the trigger's state after the execution, which had disabled it.

**`ROLLBACK TO`** stays rejected. Omitting the undone statements would lose a `setval` in a function, and running them costs their locks and conflicts for no row.
