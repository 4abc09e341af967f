# The overwrite rule accepted false proofs

Found by an independent model tester.

## How it showed

A price list from a temporary table, applied with an unqualified subquery, replaced a customer's price. So did a constant beside `tableoid`, a CTE, a cursor,
`FILTER`, an outer `LIMIT`, an early `RETURN` or `FOREACH`, a sum of staged constants, the enum label `'tomorrow'`, and dynamic SQL beside a conditional or disabled trigger.

## Cause

The proofs reused the footprint's over-approximations, and assumed that every construct which they did not know preserved a proof.

## Fix

- A name that is not resolved for certain proves no read.
- A query reads its rows only if a known consumer uses all of them, or its one row. Later writes, loops and other parameters end the equality of two conditions.
- A value follows from current data only through a list of node types, and through built-in functions. An aggregate has no exemption of its own.
  Each element of an array, a row or a JSON object must follow from it: another tester replaced a field by `ROW(id, 500)`.
- The blind writes of a cursor count for every later statement.
- A trigger derives a column only if it is enabled in all partitions and assigns it unconditionally, or under `IF TG_OP = 'UPDATE'`.

Another independent model tester found four more misses:

| Form | Cause | Fix |
| --- | --- | --- |
| `jsonb_build_object('plan', 'basic', 'changed_at', now())` | Another new value was evidence of a relative update. | Any value of a container with a constant element counts as a constant. |
| `'{"plan": "basic"}'::jsonb \|\| jsonb_build_object('id', id)` | The operator had the source of its strongest operand. | A concatenation whose text shows an array or a document needs each operand to be current, unless one can be a stored array or document. |
| An `INSERT` before a `DELETE`, under a deferred unique constraint | Only the other order was matched. | The inserted keys of such a table are kept, and the old values of a deleted row with one of them are compared. |
| A read only in the condition of a `LEFT JOIN` | It counted as a test, although the row exists either way. | The condition of an outer join proves no read. |

A third independent model tester found eight more misses, of which three are fixed:

| Form | Cause | Fix |
| --- | --- | --- |
| `JSON_OBJECT('plan': 'basic', 'changed_at': now())`, and so `JSON_ARRAY` | These constructors are no function calls, so their values were not listed. | A constant among their values makes the result a constant. They get no proof of current data. |
| `array_prepend(tier, ARRAY['x'])` | Only the first argument was classified. | A constant array makes the result a constant. |
| `coalesce(jsonb_build_object('plan', 'basic', 'changed_at', now()), '{}')` | An empty fallback ended the analysis of the first argument. | A container in that argument is tested for a constant part. |

## Open

No fix was attempted for the other five, or for two false refusals that the same tester found: none is a small change that can only refuse more.
The causes are from reading the code. The five were fixed later, with other tests: see [constant fields](overwrite-by-constant-field.md) and
[deferrable constraints](overwrite-under-deferrable-constraint.md).

| Form | Cause | Expected-failure test |
| --- | --- | --- |
| `d := '{"plan": "basic"}'; d := d \|\| jsonb_build_object('changed_at', now())`, then `SET settings = d` | `buildsContainer` assumes that a variable can hold the stored value. | `TestOverwriteRuleMissesConstantFields` |
| `to_jsonb` of a subquery's row with a constant column, or `format(...)::jsonb` | Neither counts as a container. | The same |
| An `INSERT`, an `UPDATE` of the new row to the old row's deferrable key, then the `DELETE` | Only the keys of an insert are recorded. | `TestOverwriteRuleMissesDeferredReplacements` |
| An `INSERT` before a `DELETE` under a deferrable exclusion constraint | Only unique indexes are loaded as keys. | The same |
| Refused: `SET note = '{greeting}' \|\| tier`, and `array_to_string(ARRAY['x'] \|\| tier, ',')` | `mergesContainers` has no types, and a constant part also counts in a text result. | `TestOverwriteRuleRefusesDerivedText` |

## Cost

Writes that lost their proof are compared at run time, and count towards the limit of 2 million rows. One of them is a total that is recomputed from a table
to which the proposal adds constants. It is refused if a customer changed the total and the sum stayed the same.

A constant is now also refused, if a customer changed its column, under an anti-join whose `ON` clause alone tests that column.
The catalog has one more subquery for each table. That time is not measured, nor is that of the analysis of further containers.

## Test

`TestOverwriteRuleRejectsFalseProofs`, `TestOverwriteRuleCoversConstantPartsBesideChangingValues`, `TestOverwriteRuleCoversJSONConstructorsPrependAndCoalesce`, `TestOverwriteRuleCoversInsertBeforeDelete`, `TestOverwriteRuleIgnoresConditionsOfOuterJoins` and `TestOverwriteRuleCoversConstantFields` in internal/engine/execution.
