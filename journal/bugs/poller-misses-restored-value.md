# A polling consumer missed a value that was restored during staging

Found by an independent model tester.

**Symptom.** A consumer that polls by `xmin` kept the intermediate value of 100 rows that the change did not write.

**Cause.** A repair skipped a row that equalled its staged version, which kept an `xmin` before the consumer's cursor.

**Fix.** A repair always writes a new version.

**Cost.** One more row version for each such repair. Not measured.

**Tests.** `TestRowThatACustomerRestoresGetsANewVersion` in internal/engine/shadow.
