# The mirror stalled a write of a compressed row

Found by an independent model tester.

**Symptom.** A new title for a document of 15 MB, stored in under 200 kB, took 4 s or failed with 57014.

**Cause.** The mirror's limit of 1 MiB applied to `pg_column_size`, which is the compressed size.

**Fix.** It applies to the decompressed size, which the values' headers have.

**Cost.** Writes of such rows stop the mirror, as those of uncompressed ones did.

**Not covered.** The time of one row below the limit. No timer can end a part of a customer's statement without failing it.

**Test.** `TestWriteThatCannotBeMirroredStopsOnlyTheMirror` in `internal/engine/shadow`.

**A lower limit.** At that tester's 0.27 ms for each kB, a row of 1 MiB still took 270 ms. The limit is now 64 KiB, which takes 17 ms (both computed). A change that needs the mirror
cannot swap while customers keep writing larger rows. An expression with quadratic time remains unbounded. The same test has a row of 100,000 bytes.
