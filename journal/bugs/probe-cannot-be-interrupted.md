# The probe of a trace could not be interrupted

Found by an independent model tester, in two forms.

**Symptom.** A `DO` block that read 100,000 small rows, or one document of 10 MB, blocked a write for 126 to 243 ms.

**Cause.** A trace's probes follow the early steps, and so run under their row locks. They read an earlier snapshot through a function that returns one `jsonb` value, which had all rows as text.

**Fix.** That function now opens a cursor, which inherits the snapshot and returns the rows one by one. A landing's probe tests each value's size first, and is abandoned above 256 KiB. The read then has a coarser footprint.

**Cost.** One more round trip for each such probe. Any write of a row that matches a read of a large value is a conflict.

**Test.** `TestProbeUnderRowLocksPrintsNoLargeRow` in `internal/engine/landing`.
