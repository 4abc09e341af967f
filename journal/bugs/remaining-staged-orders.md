# Further orders of writes differed under `shadow`

Found by an independent model tester, after [the previous fixes](staging-reorders-consequences.md). That made five successive testers with such finds.

| Symptom | Cause |
| --- | --- |
| Two additions of `amount * 1.005` gave 24.13 instead of 24.12. An overdraft passed a generated column's domain. | Every addition to `numeric` counted as commutative, and only `CHECK` constraints as its readers. |
| A cascade hid that `SET NULL` violates a `CHECK`. | Only triggers counted as readers of that order. |
| A trigger inserted a child before its parent, and landed. | The keys of a trigger's inserts were checked after all of them. |

Reading the code gave four more: an overflow of a partial sum, a unique value between two updates of one row, a `WHERE` on a column that the target's own trigger sets, and a delete that a trigger skips.

**Cause.** The rules listed pairs of writes that commute, or whose order in PostgreSQL follows from their levels. Each such pair needs a complete list of what can observe it.

**Fix.** The levels, the bounds, `greatest` and `least` are gone. [Four rules](../../docs/design/large-changes.md#the-order-of-writes) remain. A table gets one kind of write, so most pairs do not exist. Equal calls need no commutativity, because every order is the same sequence. The one exception is a counter: PostgreSQL resolves its types, and a guard tests each amount and the sum of their magnitudes.

**Not chosen.** Verifying the staged rows against plain SQL before the swap. The file would have to run on the primary's last state, which takes as long as the landing that `shadow` replaces. A sample of keys misses the one row that a customer's write has made special.

**Cost.** These now land in place or as a series: a cascade beside a `SET NULL`, two `SET NULL`, a recount below a cascade, different amounts for one row under a `CHECK`, and a trigger that inserts a parent and its child. Of the 72 cases of `TestOrderedWritesEqualPlainSQL` with seeds 1 to 6, which are built from such constructs, 21 landed by `shadow` instead of 32. Of the corpus's 302 proposals, 242 can be planned, and the new rules decline none that the earlier ones planned. The 20 of those that can fire a counter or a recount also pass the comparison.

A later tester found no wrong order in about 85 cases. It showed false declines, which are staged again: a counter that also assigns a constant, and `UNION ALL` on the right of a `LEFT JOIN`.

**Tests.** `TestConsequencesThatCanObserveEachOtherAreDeclined` and `TestDifferentAdditionsToOneRowAreStagedOnlyIfTheyAreExactAndUnobserved`.

## Identifiers

The identifiers of a trigger's inserts did not follow an `ORDER BY` for `DISTINCT ON` or inside `IN`. Those of inserted rows did not follow `UNION ALL`, or the lines of `COPY` data in a join. These orders were exempt because SQL does not promise them. Every `ORDER BY` now counts, and the inserts are declined unless they have their own. So is an insert from a temporary table that several statements fill. The refusals name a form that fits.

**Tests.** `TestTriggersOfASortedUpdateAreDeclined` and `TestIdentifiersInTheOrderOfConcatenatedRowsAreDeclined`.
