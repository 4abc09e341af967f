# A short statement could generate hundreds of megabytes of SQL

Found with seed 374 of `TestRoutesReachEveryAffectedKey`.

**Symptom.** `Division.FormatSource` returned 174 MB for a statement of about 1 kB. A machine ran out of its 125 GB of memory during a run that sent such SQL to PostgreSQL. That run was not repeated.

**Cause.** A hint contains the SQL of the other side of its join, a restricted full join repeats its inputs, and a restriction to groups repeats its input. The only limits counted operators and expansions of common table expressions, so neither `shadow` nor `optimistic` was bounded.

**Fix.** `Lower` formats the statement's queries without data, and `shadow` does so for each division. Formatting stops as soon as a selection exceeds 1 MiB plus 32 times the length of the statement and its views. The statement is then unsupported, and runs as written. The queries for column types have the same limit.

**Rejected.** A limit on the final text would count keys and copied rows, which are legitimately large, and would fail in the middle of a landing. Formatting only for the statement's key missed full joins and seed 374, which grow with the hints of `Tree.Advance`.

**What remains.** The size of the queries of `Tree.Advance` is approximated, because they depend on data. Each repeated subquery below the limit also repeats its keys and copied rows.

**Cost.** Each `Lower` formats the tree a few more times, which was not timed for ordinary statements. Seed 374 is declined in 0.1 s. Ten joins of grouped subqueries no longer fit `shadow`, and eleven have no view. The longest selection for the 417 statements of the corpus that could be lowered on their own has 6 kB. Of 400 random nested queries, only seed 374 is declined.

**Test.** `TestExponentialSQLIsUnsupported` in internal/sql/relational. Its four large cases fail without the limit.
