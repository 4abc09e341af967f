# A shadow landing missed a customer's write below a window function

Found by an independent model tester (1 and 2), and by writing down the proof of the routes (3).

**Symptom.** With default settings, `DELETE ... USING` a `row_number()` over pending payments deleted the order of a payment that a customer had paid during staging. A running balance over `UNION ALL` landed as 90 instead of 30.

**Causes.**

1. A route read only the present rows of the scans that it passed. It assumed that a changed row's own route covers the rest. Below a window or `DISTINCT ON`, that route begins with the present rows of the partition, which lack a row that was deleted or left the filter.
2. The peers of a partition were sought only in the changed row's own scan, also above a set operation, a global aggregate or an opaque query.
3. An equality that led from an outer join's own condition into its nullable side, as in `LEFT JOIN p ON ... AND EXISTS (... r.reference = p.reference ...)`, omitted the rows that become extended with NULL.

**Fix.** `division_lineage.go` states the invariants. `ListRoutes` also returns the suffix of every route that passes a read, so each chain of row versions is followed from its last changed row. There is no edge to peers if the window's rows can have another source. The target of case 3 is exact only below the join.

**Rejected.** Adding the changed rows to the step of the peers alone: a route can also return to its own scan through a join, or pass a row that was deleted together with its partner. Routing to every operand of a set operation needs routes that branch, and was not built.

**Cost.** A route of n edges adds up to n queries to each round, unless their text equals another's. The time was not measured. In cases 2 and 3 the route is total unless another equality leads to the keys: a write to a column that is read there restarts staging, at most three times, and then the landing is refused.

**`optimistic`** evaluates affected groups in both states, and does not have these mistakes. Its corpus has the shapes now.

**Tests.** `TestWriteBelowWindowOrOuterJoinIsRepaired` in internal/engine/shadow: five of six cases failed before the fix. `TestRoutesReachEveryAffectedKey` in internal/sql/relational nests 30 query templates at random, and compares the routed keys with those that differ between two states: 11 of its 100 seeds failed before. `-routes.seeds` runs more. It skips a query whose generated SQL exceeds 200 kB: seed 374 generates 174 MB.
