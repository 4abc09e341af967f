# A repair evaluated the group key of a row that the statement excludes

Found by an independent model tester.

**Symptom.** `SELECT target_id::bigint, ... WHERE kind_id IN (SELECT ...) GROUP BY 1` was refused with `sql_error` after one customer's write. Plain SQL succeeds.

**Cause.** The repair's condition on the group key is pushed below the filter, and its error was taken for the file's.

**Fix.** This was the third such error, so the rule is narrowed: a data exception (class 22) in a statement that reads several relations or groups rows declines the strategy, and the unchanged SQL decides. Below a filter with a subquery, a cast of text to an integer or a UUID is evaluated only for valid input, so this form lands.

**Cost.** A slow join or aggregation with a real data exception is refused with `unsupported` and the error's text. Below such a filter, a repair or a view cannot use an index on the cast. Not measured.

**Tests.** `TestRepairCastsNoGroupKeyOfARowThatTheStatementExcludes` and `TestErrorInTheGroupKeyOfAnExcludedRowIsNotTheProposals` in internal/engine/shadow.
