# Parts of a series interacted through triggers and functions

Found by an independent model tester.

**Symptom.** A series was refused with `overwrite` for a value that its first part wrote through a trigger, and stayed partly landed. A function that read another part's writes was found only if the compared bounds showed it.

**Cause.** Only the text of the file was analysed.

**Fix.** The footprint analysis lists what functions, triggers, policies and cascades use. An overlap with a write of the series refuses the file, as do views, statement triggers and opaque code. A schema change repeats the analysis; up to four parts that were generated before it still land.

**Cost.** Triggers that update rows, such as counters, are refused even if their updates commute.

**Test.** `TestDependentPartsAreRefusedWithoutAComparison` in internal/engine/series. `TestSeriesIsAnalyzedAgainAfterASchemaChange` in test.
