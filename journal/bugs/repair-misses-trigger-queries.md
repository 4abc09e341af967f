# Repair missed rows whose values came from the query of an insert trigger

Found by an independent model tester.

**Symptom.** Hundreds of rows of a statement's second insert landed with a stale value. Rows that one trigger skipped because of another's query stayed missing after the queried row had changed.

**Cause.** Only the first insert into a table added the lookups of its triggers, and those followed its own source columns. A lookup searched the staged rows unless the querying trigger itself could skip a row.

**Fix.** Each insert adds its own lookups, also an action of `MERGE` and a trigger's insert into its own table. Staged rows are searched only if no trigger of the table can skip a row.

**Cost.** With a skipping trigger, a write to the queried table can make staging start again. Not measured.

**Tests.** `TestRepairFollowsTheQueriesOfInsertTriggers` in internal/engine/shadow.
