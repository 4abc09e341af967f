# The fallback of COALESCE replaced a customer's value

Found by an independent model tester.

## How it showed

`SET balance = (SELECT coalesce(max(amount), 105) FROM corrections)` over no rows replaced a deposit.

## Cause

`COALESCE` counted as current data if its first argument did.

## Fix

All arguments must be current, unless the last is an empty value for a column or a sum. If the others are literals, only the rows that get one of them are compared.
The same holds for `CASE`, `GREATEST` and `LEAST`.

## Failed attempts

None.

## Cost

The rows of such a statement are sent to the server, and those with the fallback count towards the limit of 2 million. All do if the fallback is an operand,
or has a type whose output is unknown, such as an interval. A row that a customer inserted is refused if the fallback changes it. The time is not measured.

An independent model tester found that `105 + count(*)` and `concat('none', max(x))` over no rows still count as current data. No fix has been tried.

## Test

`TestOverwriteRuleCoversFallbacks` in internal/execution. `TestOverwriteRuleKnownBugs` has the remaining cases.
