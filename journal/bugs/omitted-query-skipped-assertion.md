# A landing omitted a SELECT that would have failed

Found by an independent model tester.

**Symptom.** A file asserted that no order is open by `SELECT 'message'::text::date FROM orders WHERE ...`. A customer opened one, and the landing closed the account anyway.

**Cause.** A query that no row can make fail is omitted. Any expression without columns counted as such, but PostgreSQL evaluates a `STABLE` one only for a row.

**Fix.** Only constants, casts to text, and the current time plus or minus a small literal count.

**Cost.** A displayed query with other arithmetic is executed. It was not measured.

**Tests.** `TestQueryThatFailsForEachRowIsExecuted` in internal/engine/landing.
