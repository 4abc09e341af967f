# `drift none` with `--after` landed a result that no report showed

Found by two independent model testers.

**Symptom.** A customer's write made the predecessor's landing write other rows than on the successor's branch. The successor landed other values than in its report.

**Cause.** The seal compares a rehearsal with the primary's commits, which lack the rows that were written only on the branch.

**Fix.** The rehearsal refuses `drift none` if a predecessor had to be applied. A successor that reads its predecessor's rows could never pass that seal anyway.

**Cost.** An independent successor with `drift none` must also be submitted after its predecessor has landed.

**Test.** `TestDriftNoneNeedsLandedPredecessors` in test.
