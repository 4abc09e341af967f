# A view kept ctid values across VACUUM FULL

Found by an independent model tester.

**Symptom.** After `VACUUM FULL`, a landing of `WHERE ctid IN (SELECT ctid ... LIMIT 190)` credited an ineligible account. The audit found a second case: a rewrite between two of the page ranges from which a view builds its index of values left rows out of that index.

**Cause.** The change feed does not report that `VACUUM FULL` and `CLUSTER` move rows.

**Fix.** A statement that reads `ctid` runs as written. An index of values is discarded if a file node changes while it is built.

**Cost.** A slow statement with `ctid` has no view. It was not measured.

**Tests.** `TestSlowStatementReadsCurrentTupleIdentifiers` in internal/engine/landing, `TestViewSurvivesATableRewriteWhileItIndexesValues` in internal/engine/incremental.
