# A trigger that changed a constant disabled the overwrite rule

Found by an independent model tester.

## How it showed

`SET password = 'temporary'` replaced a customer's password, because a `BEFORE` trigger stored a salted hash. So did a constant to which a trigger added the time.

## Cause

A column that a trigger assigns lost its classification as a constant, and its new value differed from the rehearsal's.

## Fix

The constant stays one, unless every update replaces it without reading it, or computes the column from its old value. A trigger's value that reads the new
value of its own column is not derived. A salt from an extension is no data, so `crypt('temporary', gen_salt('bf'))` is a constant too.

## Failed attempts

None.

## Cost

A constant is refused if a customer changed the column, even where a conditional trigger would have merged the two.

## Test

`TestOverwriteRuleCoversConstantsThatTriggersChange` in internal/engine/execution.
