# The fallback of COALESCE replaced a customer's value

Found by an independent model tester.

## How it showed

`SET balance = (SELECT coalesce(max(amount), 105) FROM corrections)` over no rows replaced a deposit. Another tester did the same with `105 + count(*)` and `concat('none', max(x))`.

## Cause

`COALESCE` counted as current data if its first argument did, and an operator or a function if any operand did.

## Fix

All arguments must be current, unless the last is an empty value for a column or a sum. If the others are literals, only the rows that get one of them are compared.
The same holds for `CASE`, `GREATEST` and `LEAST`.

Each value now also records what it is if a query finds no row: still data, `NULL`, or empty. Only an operation that keeps it `NULL` or empty keeps the exemption.
A sum of a literal and such a zero is compared only in the rows that get the literal.

## Failed attempts

The property test found that `count(*) + CASE ... END` still passed if the landing selected the other constant, because its new value differed. Any value of such an expression now counts as a constant.

A later version exempted each aggregate under `GROUP BY` or a window, because a group has a row. An independent model tester replaced a deposit by `105 + count(kind)` and `concat('105', max(kind))` over a group of `NULL` values.
The exemption now needs `count(*)` or a `NOT NULL` column, and a window's default frame. `concat`, and `format` with only `%s`, are compared only in the rows that get the text of their literals.

## Cost

The rows of such a statement are sent to the server, and those with the fallback count towards the limit of 2 million. All do if the fallback is an operand,
or has a type whose output is unknown, such as an interval. A row that a customer inserted is refused if the fallback changes it. The time is not measured.

Any other text or a JSON object that is built from literals and aggregates, also from grouped ones of a nullable column, is compared in all rows, so it is refused if it changes a row that a customer inserted.

## Test

`TestOverwriteRuleCoversFallbacks`, `TestOverwriteRuleCoversConstantsBesideEmptyGroups` and `TestOverwriteRuleCoversConstantsBesideNoRows` in internal/engine/execution.
