# A view lost the order of a subquery

**Found by** an independent model tester: `id IN (SELECT id FROM leaderboard LIMIT 3)` missed a customer who took the first rank during the landing.

**Cause.** A `LIMIT` without its own `ORDER BY` was taken to accept any rows, although its source was ordered.

The same assumption was in the tie-breakers, which sorted by value the rows of `UNION ALL`, `VALUES` or `unnest` before a correlated `LIMIT` or `array_agg`. And a `NOT IN` above an ordered source is rewritten to `NOT EXISTS`, whose join keeps no order.

A test then showed the same for a sorted temporary table under `row_number() OVER ()` or `array_agg`. A step that takes its order from a temporary table now runs as written in place.

**Fix.** Such a `LIMIT` is evaluated again after each change of its source. A function's rows or `VALUES` get no tie-breaker. The other forms run as written: a correlated `LIMIT`, an ordered aggregate or an `ARRAY` over `UNION ALL` or a recursive query, and any of them over a filter with a subquery. The order below a grouping stays unspecified, as PostgreSQL documents it.

**Review.** An independent model tester found four faults in that fix:

- An `INSERT` from a sorted temporary table or an array drew its serial numbers in the order of the view's entries. It now uses no entries. If an `ORDER BY` can have filled the table, it is not divided, and an index or a subquery that can become a join makes it run as written. Running all of them as written got the tester's script refused for contention. A second review found the same below a join, which now runs as written if it draws from a sequence.
- A `LIMIT` above a join ignored the order of a temporary table, which a nested loop keeps. It now counts as a use of that order.
- `shadow` did not know that `UNION ALL`, `VALUES` or a function gives a temporary table an order. A `CREATE TABLE AS` of those is not divided in place either.
- `(SELECT cutoff FROM options LIMIT 1)` cost a slow search its view. A table whose only statement can write one row has no order.

**Cost.** Those forms have no view, and cannot use `shadow`. An `ORDER BY` beside the `LIMIT` or in the aggregate avoids that. Not measured.

**Tests.** `TestOrderOfASubqueryIsKept`, `TestStatementSeesTheOrderOfATemporaryTable`, internal/engine/landing/temporary_order_test.go and internal/engine/shadow/evaluation_order_test.go.
