# A row was replaced unnoticed under a deferrable or an exclusion constraint

Found by an independent model tester.

## How it showed

A file inserted a row and then deleted the one with the same email. A customer's change of the old row was lost if the email had a
deferrable exclusion constraint, or if an `UPDATE` gave it to the new row. The test for the fix showed the same under a deferrable
`NULLS NOT DISTINCT`, and under an exclusion constraint when the `DELETE` came first.

## Cause

The catalog listed no exclusion constraint as a key. A delete was compared only with the exact unique keys that new rows had when they were inserted.

## Fix

An exclusion constraint is an inexact key. Under an operator other than `=`, only equal values match: a booking that merely overlaps
a deleted one is another row. The deferrable keys of a new row, exact or not, are also recorded after each of its updates.

## Failed attempts

None.

## Cost

Under an exclusion constraint with `=` on an unknown expression or on a type such as `numeric`, a `DELETE` and an unrelated `INSERT` can be
refused if a customer changed the deleted row, as under a unique index on an expression.

## Test

`TestOverwriteRuleCoversDeferredReplacements` in internal/engine/execution.
