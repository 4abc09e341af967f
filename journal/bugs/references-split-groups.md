# A landing split the groups of a query

Found by an independent model tester.

**Symptom.** A proposal landed although its check returns a row. One check has `GROUP BY account_id, amount > 0 HAVING amount > 0 AND sum(amount) > 3100`, and another a subquery on a column of `ROLLUP`. With the empty set, the subquery caused a panic, and a valid proposal was refused with `internal_error`.

**Cause.** `lowerBlock` added every ungrouped input column to the groups, on the assumption that PostgreSQL had accepted it because of a grouped primary key. But the lowering also produced such references itself. `lowerCondition` split a grouped condition into its operands, and a subquery read the input column where a grouping set has NULL.

**Fix.** `lowerCondition` first matches the whole condition with the groups. Grouping sets with a correlated subquery in the select list or in `HAVING` become one opaque operator. Any other ungrouped column makes the statement unsupported, unless the groups include the unique key of its table.

The parser flattens `(a AND b) AND c`, so bound SQL loses a grouped `BETWEEN` that begins a longer conjunction. With grouping sets that can change the result without an error, so it is unsupported too.

**Test.** `TestReferencesToGroupsEqualTheirRepairedForms` and `TestUnmatchedReferencesToGroupsAreUnsupported`. Both fail without the fix.

**Cost.** An opaque operator is computed again after any change of its inputs. An unsupported statement runs as written. That includes a column that depends on the primary key of a table with inheritance children, or of one whose replica identity is another index. The time was not measured.
