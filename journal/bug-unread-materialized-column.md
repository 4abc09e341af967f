# An unread column of a materialized WITH query is not evaluated

An independent model tester found it. It is open.

**Symptom.** `WITH checked AS MATERIALIZED (SELECT id, require_funds(balance - 10) FROM accounts ...)` preceded an `UPDATE` that read only `id`.
After a customer's write, plain SQL failed in the function, but `optimistic` and `shadow` landed a negative balance. A column that is read is likewise not evaluated for a row that a later condition excludes.

**Cause.** `relational` lowers a `WITH` query like a subquery, and computes only the values that are read. PostgreSQL computes all columns if it materializes the query:
with `MATERIALIZED`, with two references, or with a locking clause.

**Failed attempt.** Each column recorded whether its expression can fail, and a statement with an unread such column was not lowered. `shadow` staged its `WITH` queries as temporary tables.
That fixed the tester's cases, but without operand types, `max(id)::int` and `a % 2` counted as able to fail. Such statements lost their views, and `TestRandomStatementsEqualTheirRepairedForms` failed.

**Test.** `TestEveryValueOfAMaterializedQueryIsEvaluated` is an expected failure.
