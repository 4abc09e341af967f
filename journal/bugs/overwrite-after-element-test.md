# Further tests of a field or an element exempted a whole container

Found by an independent model tester.

## How it showed

A constant replaced a customer's field or element after `r.settings ? 'plan'` on a `%ROWTYPE` variable, `legacy::jsonb ? 'plan'` or `tags @> '{a}'`.
So did `array_prepend('x', array_prepend(gen_random_uuid()::text, '{}'))`.

## Cause

These operators counted as partial tests only for a known `jsonb` column, because `@>` also tests a range. The types of a `%ROWTYPE` variable's fields were unknown.
`describeDocumentCall` did not follow `array_prepend`, which showed once an empty array no longer counted as a constant part.

## Fix

`resolveDeclaredType` resolves `%ROWTYPE`, `%TYPE` and a table's name. A cast to `jsonb` and an array column count as containers, the latter also under `&&`, `ANY` and `ALL`.
`array_prepend` merges the descriptions of its arguments. No attempt failed.

## Limits

By the code, these operators still count as whole tests for `hstore`, a variable that is declared as `text[]`, and a field of a `record` with several assignments.

## Cost

A constant array after a test of its elements is now compared with the rehearsal. Each distinct type name of a variable takes one cached catalog lookup.

## Test

`TestOverwriteRuleFindsFieldTestsByDeclaredType` in internal/engine/execution.
