# A constant replaced a customer's value in a row that the rehearsal lacked

Found by an independent model tester.

## How it showed

An upsert on a table with an identity key replaced a row that a customer had inserted. So did an `UPDATE` whose condition began to match a row,
and any constant after a change of the table's key or of the role's time zone.

## Cause

The rule matched rows by the text of their key, and skipped each row and table that the first rehearsal did not have under that text.

## Fix

A blind write without a counterpart in the rehearsal is refused if it changes the value. An insert in the rehearsal is no counterpart. Rows that the
proposal itself created are followed through all batches, because the skip had also covered them. Rows are captured in UTC. The images record
each column's type, so that another text of the new value is not taken for another value.

A row whose `xmin` precedes the oldest transaction that was open at the submission needs no counterpart. Transition tables have no `xmin`, so an attempt
that captured by statement and found only unmatched rows is repeated with the capture by row.

## Failed attempts

At first a row that the proposal deleted and inserted again took its new key as its identity. With a generated key, the property test found a refusal without any customer.
The old values of deleted rows were not kept either, so a rebuilt summary table was refused when it got a group that the rehearsal had only deleted.

## Cost

A constant, or a write that the analysis cannot follow, is refused in a row that a customer inserted or updated so that it began to match, also if the
customer changed only another column. Under `shadow` it is refused in any row that began to match. All inserts and deletes of a table with blind writes are now sent to the server.

## Test

`TestOverwriteRuleRefusesUnmatchedRows` and `TestOverwriteRuleMissesNothingAcrossSchemas` in internal/engine/execution, and `TestOverwriteRuleFollowsMigrations` and `TestOverwriteRulePassesUnchangedRows` in internal/engine/landing.
