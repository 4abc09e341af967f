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

**Tests.** `TestLargeCopyLandsInOrderWithoutALongStatement` and `TestRowThatIsTooWideToCaptureUnderItsLockIsRefused` in `internal/engine/landing`.

## The refusal covered unchanged values

Found by a review of that fix: `UPDATE files SET name = 'final'` was refused for a `bytea` of 1.1 MB that it did not touch.

**Fix.** The rehearsal records which unchanged values make a write too wide. The landing's capture then prints a placeholder for those
columns, if the change assigns none of them, no key has them, and no check or effect reads them. The list is in `pgland.executions`, because a proposal
can change any setting. The placeholder differs in each transaction, so a comparison by the overwrite rule fails safely, and views treat such a write as unknown.

**Rejected.** Printing a value in slices does not work for `jsonb`. A stored placeholder could reach the table through an undo, so such a
landing stores no rows, and its rehearsal warns of that.

**Cost.** Each write of such a landing plans two queries; not measured. PL/pgSQL still copies the stored value, so 24 MiB remain a limit.
A large array, and a value that the change assigns, are still refused.

**A first version was wrong,** as an independent model tester showed. A virtual column was computed from the placeholder. Dynamic SQL assigned an
omitted column unseen, because the old and the new placeholder are equal. At its limit of 64 MiB, the planner's copies of the row kept customers
waiting. Opaque code, an insert into the table, a blind write of the column, and images of a table with a virtual column now rule out the omission.

**Tests.** `TestRowWithAnUnchangedLargeValueCanBeUpdated` and `TestValueIsOmittedOnlyIfNothingCanReadOrWriteIt` in `internal/engine/landing`.

## A large error report

PostgreSQL sends an error before it aborts the transaction, and handles no signal meanwhile. The context quotes a nested statement in full. If that exceeds the socket's buffers and the server is paused, the
backend keeps its row locks until the server reads again. `TestLargeErrorReportHoldsNoRowLock` shows it as an expected failure, with a statement of 16 MiB and a proxy that stops reading.

A first version of the test passed: its backend blocked while it sent the statement's trace, which the watchdog's termination does end. No fix was built. No setting shortens the context that a client gets,
and a block that catches the error would change how the file's statements run.
