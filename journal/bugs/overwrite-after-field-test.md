# The test of one field exempted a whole document

Found by an independent model tester.

## How it showed

`SET settings = '{"plan": "basic"}' WHERE settings ->> 'plan' = 'trial'` removed a field that a customer had added after the rehearsal.

## Cause

Any reference to a column in a condition counted as a test of its whole value.

## Fix

In a condition of SQL, `CASE` or PL/pgSQL, a JSON operator, a path function or a subscript proves no read of its container.
`SET settings['plan'] = ...` keeps the other fields, so such a test must still guard it. The test can precede the assignment in the file, so
an assignment to a part of a column repeats the analysis, which then accepts the tests of that column's fields.

Two cases of `TestOverwriteRuleFollowsConstantFields` expected that `WHERE settings ? 'plan'` exempts a constant document, which is this bug.
They now expect a refusal, and the same statements with `WHERE settings <> '{}'` must pass.

## Second fix

Tests confirmed two limits that the code suggested: a field that was first copied to a variable or an output column, and a file that assigns both a part and the whole.
A field in a select list outside `SET` now proves no read of its container. An assignment of the whole column that does not use it cancels the exception for subscripts.

## Limits

Only the listed operators and functions count as reads of a field.

## Cost

A file that assigns to a subscript or a field is analysed in one more pass.
In a file with both kinds of assignment, the test of a field no longer guards the subscript either, and the analysis can take a further pass.

## Test

`TestOverwriteRuleNeedsTestOfWholeDocument` in internal/engine/execution.
All cases of `TestOverwriteRuleCoversDocumentAfterFieldTest` failed without the second fix.
