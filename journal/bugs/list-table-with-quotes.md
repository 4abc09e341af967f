# The table filter missed two spellings of a name

**Found by** an independent model tester.

**Symptom.** For the table `"Orders"`, `pgland list --table` found nothing with `"Orders"` or `public.Orders`.

**Cause.** `searchCondition` quoted an unqualified name again, and compared a qualified one as it was.

**Fix.** It also tries the name without its quotes, and without the prefix of each schema.

**Test.** `TestListFindsATableWithOrWithoutQuotes`.

**Cost.** Four formatted names per schema instead of one, only with that filter.
