# Staging resolved names under another search path or user

Found by an independent model tester.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a swap, a unique index on `NULLIF(email, '')` of a `citext` column missed rows and accepted duplicates. | The copy's index is parsed from the printed definition under `pg_catalog`. `NULLIF`, `IS DISTINCT FROM`, `CASE x WHEN` and a row comparison are printed without their operator's schema. | Such an index is declined if it has an operator outside `pg_catalog`. So is such a constraint, default, trigger condition or view, unless the role's search path has the operator. |
| The rewrite changed a stored generated column, or failed forever in a `CHECK` constraint's function. | It runs under `pg_catalog`, and an inactive `BEFORE UPDATE` trigger makes PostgreSQL compute every generated column again. | The update compares the generated columns with their previous values. After a difference or an error it is repeated with those triggers hidden. A table whose every column is an input of a user's function is declined. |
| A trigger's `UPDATE` credited another row, and a customer's insert was not repaired. | Only the tables were resolved under the function's `SET search_path`. | The statement is bound under both paths. An `UPDATE` or a `DELETE` is declined if they differ or it calls a user's function, and such a query depends on its whole table. A trigger that would inherit that path, or read the user of a `SECURITY DEFINER` one, is declined. |
| After a swap, a partial index on a function that compares `citext` missed half of its rows. | `CREATE INDEX` runs functions under `pg_catalog`, and customers' inserts under their own path. | Such an index is declined if its function has a string body, no `SET search_path`, and can use an extension's type that has an implicit cast. A later tester added a handler that hides the error of an unknown name. |
| A cascade's trigger stored the role's name instead of the owner's. | PostgreSQL runs a cascade as the owner of its table. | It counts as a `SECURITY DEFINER` trigger does. |
| A cascade that found no row fired no statement trigger. | Such a cascade is only a guard, and its table was not inspected. | A statement trigger or a rule on that table is declined. |
| With `citext` installed, a trigger that calls `regexp_replace` was declined as recursive. | The overload's printed body has its own name. | A body that PostgreSQL has bound calls only the functions on which it depends. |

**Not chosen.** Creating the index or running the rewrite under the role's search path would let that role's objects run as a superuser or as the table's owner. Clearing `attgenerated` during the rewrite would make logical decoding publish the column.

**Cost.** The declined changes land in place or as a series. A rewrite reads each row once more if its table has a stored generated column. That time was not measured.

**Tests.** `TestDefinitionThatCannotNameItsOperatorIsDeclined`, `TestIndexWhoseFunctionCanDependOnTheSearchPathIsDeclined`, `TestRewriteDoesNotDependOnTheSearchPathOfFunctions`, `TestTableWhoseRewriteMustCallAUserFunctionIsDeclined`, and trigger_context_test.go in internal/engine/shadow.
