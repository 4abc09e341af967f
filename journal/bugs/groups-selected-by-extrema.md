# A landing missed groups that it selected by their minimum or maximum

Found by an independent model tester.

**Symptom.** With default settings, a check that groups by `min(day) FILTER (WHERE is_paid)` passed although it returns a row. An update that joins on both `min(day)` and `max(day)` omitted a row.

**Cause.** To find the groups with a given extremum, the repair searches for a row with that value. It ignored `FILTER`, although a group's result is NULL if the filter excludes all of its rows. With several extrema, it required one row to have all of them.

**Fix.** The search uses the terms of one aggregate call, and takes a row that `FILTER` excludes as NULL. All terms still apply to the aggregated rows.

**Test.** `TestGroupsOfExtremaEqualTheirRepairedForms`. Its five cases fail without the fix. A first version filtered a nullable column and grouped by a constant, and did not show the bug of `FILTER`.

**Cost.** A search by a filtered extremum cannot use an index on its argument. The time was not measured.
