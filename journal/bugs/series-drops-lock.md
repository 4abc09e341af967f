# The parts of a series did not take the file's locks

**Found by** reading the code that writes a part's file.

**Cause.** The parser moves `LOCK` out of the statements, and `FormatPart` wrote only the statements.

**Fix.** Each part repeats the file's locks, and its choice of an isolation level.

**Cost.** Each part of such a file closes the gate, and waits for open writers.

**Test.** `TestPartKeepsTheLocksAndTheIsolationLevelOfItsFile`.
