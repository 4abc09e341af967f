# The overwrite rule kept the analysis of an older schema

Found by an independent model tester.

## How it showed

After a column was renamed behind a procedure, or a trigger was added, a constant replaced a customer's value.

## Cause

The landing used the blind writes of the first rehearsal, which name tables and columns as they were then.

## Fix

The landing uses those of the newest rehearsal. If its schema or settings have changed too, the landing analyses the file on the primary.
The old values are still those of the first rehearsal, and a write for which it has none is refused.

## Failed attempts

None.

## Cost

One analysis for each landing that follows such a change.

## Test

`TestOverwriteRuleFollowsMigrations` in internal/engine/landing.

## A migration during staging

An independent model tester added a trigger that sets a constant while `shadow` was staging. Staging started again with the rehearsal's list of constants, and overwrote a customer's value.
A job whose rehearsal is outdated now analyses the file again, with the same code as a landing in place. `TestTriggerThatIsAddedDuringStagingIsHeldToTheOverwriteRule` failed before. The cost is one analysis for each such start, which is not measured.
