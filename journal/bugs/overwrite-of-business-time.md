# `now()` replaced the time of a payment

Found by an independent model tester.

## How it showed

A customer recorded `paid_at`, and `SET paid_at = now()` replaced it.

## Cause

The rule took every past timestamp for a modification time.

## Fix

A column is one only if it has one of nine names, or if no code outside a trigger can assign it in this file.

## Failed attempts

Accepting each column that a `BEFORE` trigger can assign would pass the statement's own `paid_at = now()` beside a trigger that sets it for other rows, and every column beside a compiled trigger.

## Cost

A baseline now stores the rows whose only change is such a time. That was not measured.

## Test

`business_times.txtar` of `TestCases` in internal/engine/overwrite, and the property tests.
