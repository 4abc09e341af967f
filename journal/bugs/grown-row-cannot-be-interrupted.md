# A row that had grown since the rehearsal could not be interrupted

Found by an independent model tester.

**Symptom.** A customer stored 20 MB of `jsonb` in a row after the rehearsal. Each attempt to increment another column of that row blocked its writers for 280 to 510 ms.

**Cause.** The size limit used only the rehearsal's rows, and the capture prints both versions under the row's lock.

**Fix.** Both capture triggers sum the decompressed sizes from the values' headers before they print, and refuse above 4 MiB. A `jsonb` value can exceed its text, so the limit is at least four times the rehearsal's largest row.
The longest wait in the tester's case was then 14 ms.

**Rejected.** One size function for `anyelement` would crash the backend on a value of fixed length, and a restore without privileges makes every function public. There is one for each built-in type instead.

**Cost.** A size test for each updated or deleted row, and a planned query for each whose two versions store over 16 KiB. A statement trigger scans its transition tables once more.

**Not covered.** Inserted values, and the compression of other types than text, `bytea`, JSON, XML and arrays.

**Test.** `TestRowThatHasGrownSinceTheRehearsalIsNotPrinted` in `internal/engine/landing`.
