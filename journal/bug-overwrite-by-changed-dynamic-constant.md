# A constant in dynamic SQL differed from the rehearsal's, and passed

Found by reading the code.

## How it showed

Dynamic SQL set a balance to 105 or 110, depending on another table. A customer changed both, and the landing replaced the balance.

## Cause

The rule took another new value as evidence that the write was relative.

## Fix

That is no evidence if the statement assigns only literals and parameters to the column, and the change has not read it. The analysis finds this
where it knows the text. Otherwise the rehearsal's trace has the text that ran.

## Failed attempts

Marking the column for all rows of the statement refused rows in which it was not assigned. The write must change the value.

## Cost

A computed value, such as a total or the time, that dynamic SQL passes as a literal or a parameter is refused if a customer changed the column.
The trace parses each distinct update of opaque code.

The bug remains if one statement also updates the column relatively, if the constant is the argument of a function, or if the trace misses the update.
Two executions cannot tell those from a relative update, which must land.

## Test

`TestOverwriteRuleCoversChangedDynamicConstants` in internal/execution. `TestOverwriteRuleKnownBugs` has the first two remaining cases.
