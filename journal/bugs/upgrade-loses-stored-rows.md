# An upgrade made the stored rows unreadable

Found by an independent model tester.

**Symptom.** After the upgrade from schema version 28, `rows` and `undo` of earlier proposals answered 503.

**Cause.** The encoding of chunks had changed, and a chunk has no version. No test opened a chunk of the release.

**Fix.** A new chunk starts with a byte that no earlier one can start with. The earlier decoder reads the others.

**Cost.** One byte for each chunk.

**Test.** `TestChunksOfSchemaVersion28StillOpen` in `internal/control/rowlog`, with bytes from the released encoder.
