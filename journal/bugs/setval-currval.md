# `setval` changed `currval`

Found by an independent model tester.

**Symptom.** After `setval(sequence, 1000, false)`, a child row got the key 999 instead of its parent's.

**Cause.** pgland moves a sequence with `nextval`, so that it never moves backward. That sets `currval` and `lastval`, and nothing can restore them.

**Fix.** `setval` is refused if either function can run in the same or a later statement.

**Cost.** That includes files in which a `nextval` between them would give the right value. Dynamic SQL that computes the name `currval` is not recognized.

**Test.** The scripts with `currval` and `lastval` in internal/sql/proposal/scripttest/testdata/sequences.sql.
