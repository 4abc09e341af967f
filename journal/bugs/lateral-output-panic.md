# A lateral subquery's output with an outer column ended every server

**Found by** an independent model tester: a check that grouped by such an output panicked on tables of 10,000 rows or more.

**Cause.** A projection pushed a restriction to its child although the restricted value had a column of the enclosing query. The scan then looked up a column that it does not have.

**Fix.** A projection pushes only values over its child's columns, and applies the others itself.

**Cost.** Such a restriction uses no value index.

**Test.** `TestCheckGroupsByLateralOutputWithOuterColumn`.
