# A landing's captured rows outlived `forget`

An independent model tester found it.

**Symptom.** For up to a second after `forget` returned, `pgland.captured_rows` had the landing's rows in plain text.

**Cause.** Only the leader's periodic cleanup deleted them.

**Fix.** `forget` deletes them by the verdict's transaction ID.

**Cost.** Not measured.

**Test.** `TestForgetRemovesTheCapturedRowsOfTheLanding`.
