# A loop's later statement invalidated a proof of the overwrite rule

Found by an independent model tester.

## How it showed

A loop copied a column into a balance, and then stored a constant in that column. The second iteration replaced a customer's value.
A read before the loop also exempted rows that an earlier iteration had made match.

## Cause

The proofs considered only the writes that precede in the text.

## Fix

A proof inside a loop is verified again at the end of the statement. If it fails, the file is analysed again without it.

## Failed attempts

None.

## Cost

Most files with a constant in a loop are analysed twice. A write after the loop, in the same statement, also ends the proof.

## Test

`TestOverwriteRuleCoversLaterIterations` in internal/engine/execution.
