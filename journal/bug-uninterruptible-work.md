# pgland's own work could not be interrupted

Found by an independent model tester, who updated a row that a landing had locked.

**Symptom.** Beside a `COPY` of 10 MB the customer waited about 300 ms, in every try. Beside an `UPDATE` of a row with an untouched
`jsonb` value of 20 MB it waited 400 ms.

**Cause.** PostgreSQL checks for no interrupt while it parses one literal or prints one value. All of a `COPY`'s data was one literal, and the
capture trigger prints both versions of each written row.

**Fix.** Data of over 128 KiB goes through a temporary table, in literals of that size. The rehearsal records its widest update or delete, and
a landing in place is refused before its first lock if the two versions exceed 4 MiB as text.

**Cost.** Such rows can be changed only through shadow tables, and the refusal comes at the landing, when the plan is final.

**Not covered.** One large value in `COPY` data, a literal that the author wrote, an inserted value, a row that has grown since the rehearsal,
and a row after a table's first 100,000 writes. Nor an error report that exceeds the socket's buffers while the server is paused.

**Tests.** `TestLargeCopyLandsInOrderWithoutALongStatement` and `TestRowThatIsTooWideToCaptureUnderItsLockIsRefused` in `internal/landing`.
