# An expression of an extremum raised an error for other rows

Found by an independent model tester.

**Symptom.** A valid proposal that joins on `max(reference)::int` was refused with `sql_error`.

**Cause.** The search for the groups with a given extremum applied the cast to every row, also to those that are no maximum.

**Fix.** Only a term on the extremum itself becomes such a search.

**Test.** `TestExtremumIsNotEvaluatedForOtherRows`.

**Cost.** A join on an expression of an extremum aggregates all groups. The time was not measured.

**Open.** An ungrouped extremum's argument can still be evaluated before `WHERE` or a join. No fix was tried. `TestArgumentOfAnExtremumIsNotEvaluatedForExcludedRows` is its expected failure.
