# A landed series exported its rehearsal's rows

**Found by** an independent model tester.

**Symptom.** `pgland rows --csv` printed `100 -> 200` where the landing wrote `700 -> 1400`, without a notice.

**Cause.** The landed rows are stored with the parts, so `readRowLog` selected the rehearsal for every series. The CSV file does not name the stage.

**Fix.** The rows of a landed series are refused with a hint to list its parts. The CSV file is refused as soon as one part has landed.

**Test.** `TestRehearsedRowsOfASeriesAreNotExportedAsLanded`.

**Cost.** The rehearsal's rows of a landed series can no longer be listed, as for any other landed proposal.
