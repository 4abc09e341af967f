# The space estimate omitted the table's own rows

Found by an independent model tester.

**Symptom.** An insert of 64 MB started with 100 MB free, filled the volume, and made customers' writes fail.

**Cause.** `checkCaptureSpace` counted only `pgland.captured_rows`.

**Fix.** It adds the new rows of tables in the default tablespace. Other tablespaces are not checked.

**Test.** `TestSpaceEstimateIncludesNewRowsOfWrittenTables`.

**Cost.** The estimate at most doubles. It is too high for an update that keeps its TOAST values, so `TestEstimateOfCapturedRowsIncludesToastValues` now gives its landings twice the space.
