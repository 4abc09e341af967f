# The order of a joined subquery was not asserted

Found by an independent model tester.

**Symptom.** A session read a ranking from `(SELECT ... ORDER BY score DESC LIMIT 10) page LEFT JOIN LATERAL ...`, and its prize landed on the former leader.

**Cause.** `hasOrder` followed only a `FROM` clause with one item.

**Fix.** It follows every item, and both inputs of a join.

**Cost.** Such a read is refused if another plan changes its order. That was not measured.

**Test.** Two cases of `TestOrderOfAWritingQueryIsAsserted` failed first. The random programs have such a read.
