# A landing evaluated an extremum's argument before its FILTER

Found by an independent model tester.

**Symptom.** A proposal with `max(reference::int) FILTER (WHERE lower(trim(kind)) = 'number')` was refused with `sql_error` after a customer wrote a row that the filter excludes. Plain SQL succeeds.

**Cause.** `aggregateGlobally` made the argument's NULL test and the `FILTER` two conjuncts, and PostgreSQL evaluates the cheaper one first.

**Fix.** An argument other than a column is evaluated inside a `CASE` on the `FILTER` condition.

**Test.** The case `filter prevents error` of `TestReferencesToGroupsEqualTheirRepairedForms` fails without the fix.

**Cost.** Such an extremum cannot use an expression index on its argument. The time was not measured.
