# `now()` replaced the time of a payment

Found by an independent model tester.

## How it showed

A customer recorded `paid_at`, and `SET paid_at = now()` replaced it.

## Cause

The rule took every past timestamp for a modification time.

## Fix

A column is one only if it has one of nine names. Any other needs a directive or a declaration.

## Failed attempts

The first fix also accepted a time that only triggers assign. A second model tester showed a trigger on `payments` replacing a customer's `paid_at`.

## Cost

A baseline now stores the rows whose only change is such a time. That was not measured. A trigger's time under another name, such as `touched_at`, now refuses proposals on busy rows until it is declared.

## Test

`business_times.txtar` of `TestCases` in internal/engine/overwrite, and the property tests.
