# An upgrade refused open proposals with a misleading reason

Found by an independent model tester.

## How it showed

After an upgrade from schema version 19 or 28, open proposals were refused with `overwrite` although nobody had written.
They set a constant in a table without a key, in a key column or in an array element. The message blamed changed rows or a changed schema.

## Cause

The rule compares with the first rehearsal, which the author saw. Earlier releases did not record the old values of these forms.

## Fix

The refusal stays, because nothing proves that the values are unchanged. Comparing with a rehearsal after the upgrade would miss a customer's write between the two, and was not built.
The message now names the upgrade and says to submit again, and the changelog has that step.

## Cost

Such proposals must be submitted and approved again.

## Test

`TestOverwriteRefusalNamesAnUpgrade` in internal/engine/execution.
