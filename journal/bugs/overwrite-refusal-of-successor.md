# A predecessor's generated value counted as a customer's write

Found by an independent model tester.

## How it showed

A proposal with `--after` set a constant where its predecessor had written `now()`, or in a row with a generated key. It was refused with `overwrite`.

## Cause

The successor's first rehearsal saw the value that the predecessor generated on the branch.

## Fix

None. The refusal remains, because both attempts lost a customer's write.

## Failed attempts

Both read the predecessors' stored rows at the landing, and accepted an old value that they had written into a new row, or over the same value as on the branch.

- The first accepted such values in any column. An independent model tester lost a deposit with it: the predecessor merged two accounts, and its successor set the sum.
- The second accepted them only in columns to which the predecessors write constants and generated values. Another independent model tester lost a deposit again:
  a `WHERE` clause, an `IF` or a trigger selected one of two constants by the balance, and the successor replaced that constant.

Neither was released, and both are reverted. A sound version must also prove that no customer's write decides which value a row gets.

## Test

`TestKnownIssues` in test shows the refusal. `TestSuccessorCannotOverwriteCustomerWrites` has the cases that must stay refused.
