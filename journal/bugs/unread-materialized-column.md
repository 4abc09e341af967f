# An unread column of a materialized WITH query is not evaluated

An independent model tester found it. It is fixed.

**Symptom.** `WITH checked AS MATERIALIZED (SELECT id, require_funds(balance - 10) FROM accounts ...)` preceded an `UPDATE` that read only `id`.
After a customer's write, plain SQL failed in the function, but `optimistic` and `shadow` landed a negative balance. A column that is read is likewise not evaluated for a row that a later condition excludes.

**Cause.** `relational` lowers a `WITH` query like a subquery, and computes only the values that are read. PostgreSQL computes all columns if it materializes the query:
with `MATERIALIZED`, with two references, or with a locking clause.

**Failed attempt.** Each column recorded whether its expression can fail, and a statement with an unread such column was not lowered. `shadow` staged its `WITH` queries as temporary tables.
That fixed the tester's cases, but without operand types, `max(id)::int` and `a % 2` counted as able to fail. Such statements lost their views, and `TestRandomStatementsEqualTheirRepairedForms` failed.

**Second attempt.** An allowlist of 170 lines had the expressions that can at most overflow their type, and a query with only those was still inlined.
That missed the overflow, an invalid constant format, and an error in the query's own condition for a row that the statement excludes later.

**Fix.** No materialized query is lowered like a subquery, and the allowlist is deleted. A recursive query was always executed as written, and still is.
`optimistic` then lowers only that query if the statement writes, and runs the rest as written. `shadow` stages it as a temporary table.

**The same mistake elsewhere.** The parts of a statement that follow its lowered `WITH` query lost the keyword `MATERIALIZED`. They now keep it.

**Cost.** A check or an effect with such a query has no view, and `shadow` cannot stage it. The same holds for such a `WITH` inside a subquery or a view. `NOT MATERIALIZED` restores the earlier plan.
`shadow` evaluates all rows of the query, and so can report an error of a row that PostgreSQL would not have fetched. The time is not measured.

**Tests.** `TestEveryValueOfAMaterializedQueryIsEvaluated` and `TestSlowStatementEvaluatesEveryValueOfAMaterializedQuery` failed first.
