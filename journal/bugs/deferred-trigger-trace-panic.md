# A deferred trigger that calls an SQL-standard function ended every server

**Found by** an independent model tester: a two-row insert into a ledger made each server panic, also after a restart.

**Cause.** Such a body has no query text in a plan. The step of the deferred triggers has none either, so the trace took the plan for that step's own statement, and indexed the file's parts with -1.

**Fix.** An empty text never identifies a step.

**Cost.** None.

**Test.** `TestDeferredTriggerCallsFunctionWithSQLStandardBody`.
