# A landing wrote a partial sum from a correlated subquery

Found by an independent model tester.

**Symptom.** With default settings, `SET total = (SELECT sum(amount) FROM payments p WHERE date_trunc('month', p.due_at) = b.month)` omitted the payments that customers had moved within their month. A check with such a sum could pass wrongly.

**Cause.** The kept totals were grouped by the columns of the correlated expression, so one outer row matched several groups. If any of those was kept, the others were not read.

**Fix.** A correlated aggregate keeps totals only if each link matches at most one group.

**Failed attempt.** The first fix accepted any two columns. An independent model tester showed that two timestamps equal one `timestamptz` at a change of the UTC offset, and that domains over text were refused. The operands now need one type, after a cast to text. `TestTotalsIncludeEveryTimestampThatEqualsTheOuterTime` shows the first.

**Not built.** Grouping the totals by the expression's value would keep them. It needs a new column whose type is known when the totals are chosen.

**Test.** `TestTotalsOfSeveralLinkedGroupsEqualTheirRepairedForms`. Only its case "two columns" fails without the fix.

**Cost.** Such an aggregate reads all rows of an affected outer row again. The tester's example, with 600,000 rows in one month under constant writes, is now refused for contention. Correlating by a column avoids that.
