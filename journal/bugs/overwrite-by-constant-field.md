# A constant field of a computed document replaced a customer's value

Found by an independent model tester.

## How it showed

`SET settings = format('{"plan": "basic", "token": "%s"}', gen_random_uuid())::jsonb` landed over a plan that a customer had
chosen after the rehearsal. So did the same document from concatenated variables, or from `to_jsonb` of a subquery's row.

## Cause

The analysis found a constant element only among the arguments of one constructor. The other forms either counted as current
data, or passed because their new value differed from the rehearsal's.

## Fix

Each analysed value has a `document`, which says whether it has constant parts, computed parts, or parts of a stored container.
It follows variables, rows, merges and edits. Computed text gets a placeholder for each computed part, and is then parsed as JSON.
A value with constant and computed parts, and none from a stored container, counts as a constant.

## Failed attempts

A comparison of the written values, field by field, was considered and not built. A field that follows from an unchanged column is equal
in both executions, just as a constant is, so it would refuse valid updates. It would also need a new format of the stored evidence.

The first version missed constants from `VALUES` and from calls. It refused `'row ' || ARRAY[id]::text`, and a `CASE` with one constant branch inside `format`.

## Subscripts and aggregated rows

The second version still missed a constant in a variable's subscript, and in one row of `jsonb_object_agg` beside a changing one. An assignment
to a subscript now merges its value into the variable's `document`. A column of `VALUES` or `UNION` records that one of its rows is
a constant, and an aggregate or `ARRAY(...)` that collects the rows makes that a constant part.

It also refused `array_prepend(tier, '{}')`, because any constant array counted as a constant element. An empty array and `NULL` no longer do.
`TestOverwriteRuleCoversJSONConstructorsPrependAndCoalesce` has those cases.

## Cost

Such a write is now recorded, and counts towards the rule's limit of 2 million rows. The time of the analysis is not measured.

## Test

`TestOverwriteRuleFollowsConstantFields` in internal/engine/execution.
