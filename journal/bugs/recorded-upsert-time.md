# An upsert that returned a new time could never land

Found by independent model testers.

**Symptom.** `propose` succeeded, and the file was always refused with `stale_read`.

**Cause.** The returned time was pinned in the proposed row, but `DO UPDATE` computed a new one.

**Fix.** Such a column is not pinned. It is then a generated value like any other: `propose` fails if a write follows, and otherwise does not assert it.

**Cost.** None.

**Test.** `TestRecordLandsTheRowsOfItsBranch` in `internal/generate/recording`.
