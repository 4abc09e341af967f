# An undo used a key that a migration had converted

It was a known issue, left open after independent model testers had found [other conversions](undo-after-migration.md).

**Symptom.** After `ALTER id TYPE bigint USING id * 100`, an undo reinserted a row with the key 1 instead of 100, with all checks passed.

**Cause.** `values_not_converted` exempted a key with another integer type, so that a plain widening would not refuse an undo.

**Fix.** The exemption is removed. The catalog does not show whether the command had `USING`, so the undo's author decides.

Not tried: recording `USING` in an event trigger. That needs new stored state, and would not cover earlier migrations.

**Cost.** After a plain widening of a key, the undo of an earlier landing is refused until its author deletes that query. Two tests expected it to land unedited. They now require that refusal, and the same result after the edit.

**Test.** `TestUndoNoticesAConversionOfAWidenedKey` in `internal/generate/undo`.
