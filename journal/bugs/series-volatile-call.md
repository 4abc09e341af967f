# Each part repeated a volatile call

Found by an independent model tester.

**Symptom.** One rehearsed `nextval` in a temporary table landed as four values.

**Cause.** Repeated statements were accepted whatever they called, and the comparison skips generated values.

**Fix.** A volatile function may be called only in a query on the batch table's rows.

**Cost.** A function in a subquery on other tables must be declared STABLE.

**Test.** `TestDependentPartsAreRefusedWithoutAComparison` in internal/engine/series.
