# shadow evaluated an inlined WITH query for excluded rows

**Found by** an independent model tester, in the [fix for materialized columns](unread-materialized-column.md).

**Symptom.** An inlined query had `total / quantity`, and the statement had `quantity <> 0`. After a customer wrote a zero, `shadow` refused with `sql_error`. Plain SQL succeeds.

**Cause.** If one query of a `WITH` clause had to be computed whole, all of them became temporary tables.

**Fix.** Only those that PostgreSQL materializes do. The others stay in the parts that read them. No other attempt was made.

**What remains.** A clause with a query that writes or calls a volatile function is still staged whole.

**Cost.** None is known.

**Test.** `TestInlinedQueryBesideAMaterializedOneSkipsExcludedRows` failed first.
