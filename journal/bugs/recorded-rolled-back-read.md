# A value read after a rolled-back write landed stale

Found by an independent model tester.

**Symptom.** `BEGIN; UPDATE; SELECT; ROLLBACK` and a write of that value landed after a customer had changed an input of the `UPDATE`.

**Cause.** `discardWrites` kept only the read's result without the write.

**Fix.** The file also repeats the writes in a subtransaction and asserts the original result.

**Test.** `TestComputedValuesAreAsserted`.

**Cost and open cases.** Entries have an optional field `rolled_back_read`. The landing repeats the writes for each such read, and `propose` rejects more than 50. A generated value in that result causes `stale_read`. `COPY` and plain `INSERT ... VALUES` alone were not repeated, so data that their triggers or functions read was not asserted until bugs/recorded-rolled-back-insert-read.md.
