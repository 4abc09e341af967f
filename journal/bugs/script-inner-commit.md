# Ignoring a COMMIT applied a batch twice

Found by independent model testers.

**Symptom.** A function's temporary table with `ON COMMIT DROP` kept its rows across a script's `COMMIT`.

**Cause.** Only the file's own text was searched for state that a commit ends.

**Fix.** The rehearsal searches every function that the footprint can reach, and the strings in them and in the file. If the footprint is opaque, it searches all functions. A deferred trigger that the file can fire is a refusal too.

Rejected: emulating the commit. The catalog does not say which temporary table has an `ON COMMIT` action, nor which value of a setting is local.

Failed attempt: scanning each string as SQL. A second tester showed that a piece which ends inside a quotation has no tokens, and that plain data was
searched too. Strings are now split into words, and only if some invoked code has `EXECUTE`. A third tester found that this omitted a `DO` block inside a function
(`TestTransactionStateIsFoundInNestedBodiesButNotInData`).

A fourth tester lost a history row to a trigger that compares `xmin`, and fired a deferred trigger late by writing before `BEGIN`. An inner `COMMIT` is now refused if the proposal reads `xmin` or `xmax`. A write before `BEGIN` counts as committed, unless its table is temporary. Code that cannot be analysed does not count as reading `xmin`, because that would refuse every loop with `COMMIT` and dynamic SQL.

Two further testers showed that this refused `RETURNING xmax = 0`, and a `DO` block before `BEGIN` that only asserts. Both land again.

A fifth lost one to a trigger that keeps a row for each `txid_current()`. Any call of that function or of `pg_current_xact_id()` now refuses an inner `COMMIT` (`TestCommitBesideAFunctionThatReadsTheTransactionIDIsRefused`). The cost is that a loop with `COMMIT` is also refused beside an audit trigger that only stores the ID, until the `COMMIT` is removed.

**Open.** A function that a query calls before `BEGIN` is not recognized (`TestFunctionCallBeforeBeginCountsAsCommitted`). The parser cannot tell it from `count()`, so the rehearsal would have to report that statement's writes. The tests for deferred triggers and `xmin` cover the whole file, so they also refuse a write to an unrelated table before `BEGIN`. All transactions of a script share one `now()`. Refusing each that reads the clock twice would refuse every batch loop that sets `updated_at`. `TestCommitThatAdvancesTheClockIsNotIgnored` is expected to fail.

**Cost.** A loop with `COMMIT` is refused if any trigger of its tables makes a local setting or is deferred, even where that changes nothing. A keyword that dynamic SQL assembles from pieces is not found.

**Test.** `TestInnerCommitIsIgnoredOnlyIfItEndsNothing` in `internal/sql/proposal/scripttest`.
