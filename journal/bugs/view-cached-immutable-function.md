# A view kept the old result of an IMMUTABLE function

Found by an independent model tester.

**Symptom.** A check called a function that compares with an `IMMUTABLE` function that reads a table. That table changed during the landing, the check became false, and the landing committed.

**Cause.** PL/pgSQL folded the call into a cached plan in the sessions that maintain the view.

**Fix.** A step has no view if one of its functions can reach a table through an `IMMUTABLE` one. Rejecting it in the lowering was tried first, and kept `shadow` from staging such statements.

**Cost.** Such a step runs as written, and is validated by its footprint. It was not measured.

**Tests.** `TestSlowCheckReadsTheTablesOfAnImmutableFunction` in internal/engine/landing.
