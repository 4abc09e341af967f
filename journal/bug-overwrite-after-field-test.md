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

## Limits

The test of a field still counts in a file that assigns both a part of the column and the whole, and if the field is first copied to a variable or an output column.

## Cost

A file that assigns to a subscript or a field is analysed in one more pass.

## Test

`TestOverwriteRuleNeedsTestOfWholeDocument` in internal/execution.
