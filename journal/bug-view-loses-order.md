# A view lost the order of a subquery

**Found by** an independent model tester: `id IN (SELECT id FROM leaderboard LIMIT 3)` missed a customer who took the first rank during the landing.

**Cause.** A `LIMIT` without its own `ORDER BY` was taken to accept any rows, although its source was ordered.

The same assumption was in the tie-breakers, which sorted by value the rows of `UNION ALL`, `VALUES` or `unnest` before a correlated `LIMIT` or `array_agg`. And a `NOT IN` above an ordered source is rewritten to `NOT EXISTS`, whose join keeps no order.

A test then showed the same for a sorted temporary table under `row_number() OVER ()` or `array_agg`. A step that takes its order from a temporary table now runs as written in place.

**Fix.** Such a `LIMIT` is evaluated again after each change of its source. A function's rows or `VALUES` get no tie-breaker. The other forms run as written: a correlated `LIMIT`, an ordered aggregate or an `ARRAY` over `UNION ALL` or a recursive query, and any of them over a filter with a subquery. The order below a join or a grouping stays unspecified, as PostgreSQL documents it.

**Cost.** Those forms have no view, and cannot use `shadow`. An `ORDER BY` beside the `LIMIT` or in the aggregate avoids that. Not measured.

**Tests.** `TestOrderOfASubqueryIsKept` and `TestStatementSeesTheOrderOfATemporaryTable`.
