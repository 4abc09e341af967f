# A rehearsal kept wide rows without a limit in bytes

Found by an independent model tester, who updated an integer in 600 rows of 1 MB.

**Symptom.** The server took over 1.5 GiB.

**Cause.** The capture kept both versions of 2,000 rows of each table, and the footprint loaded up to 50,000 more. Only their number was limited.

**Fix.** Each list ends at 64 MiB and is then incomplete, which the footprint already handles.

**Cost.** Such a proposal has a wider footprint.

**Test.** `TestWideRowsAreKeptUpToALimitInBytes` in `internal/engine/rehearsal`.
